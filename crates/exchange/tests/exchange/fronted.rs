//! A real relay behind a front that can fall silent, slow down or withhold history.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tickproof_feed::wire::{
    EXTENDED_PREAMBLE, Lack, MAX_LIST_BYTES, PREAMBLE, Reply, Request, connect, read_frame, write_frame,
};
use tickproof_feed::{Config, Credentials, Follower, MAX_DATA_BYTES};
use tickproof_forest::{FileId, Retention};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};

use crate::cluster::{Cluster, eventually, fresh_addresses, witnessed_by};
use crate::machine::Machine;
use crate::witnesses::explain;

/// A relay that always follows the feed, behind a front at its listed address that can withhold. Calls for a
/// witness's register pass untouched.
pub struct Fronted {
    pub follower: Option<Follower>,
    pub listed: String,
    pub inner: String,
    pub is_silent: Arc<AtomicBool>,
    /// Whether it ends each call after its first report, as a relay that dies then does.
    pub hangs_up: Arc<AtomicBool>,
    /// Whether each answer takes a second, except those that hand history over.
    pub is_slow: Arc<AtomicBool>,
    /// Whether it is too busy for any file.
    pub withholds_files: Arc<AtomicBool>,
    /// Whether it says that every file has expired.
    pub denies_files: Arc<AtomicBool>,
    /// Files that it does not give, and what it says.
    pub withheld: Arc<Mutex<BTreeMap<FileId, Lack>>>,
    /// Whether each checkpoint or epoch leaves it too busy for the next two calls for either.
    pub tires: Arc<AtomicBool>,
    /// Its answers to the next such calls.
    pub refusals: Arc<Mutex<Vec<Lack>>>,
}

/// If `init` has named it as the first witness, it is that.
pub fn follow(cluster: &Cluster, listed: &str, inner: &str, retention: Retention) -> Follower {
    follow_only(cluster, listed, inner, retention, Vec::new())
}

pub fn follow_only(
    cluster: &Cluster,
    listed: &str,
    inner: &str,
    retention: Retention,
    upstreams: Vec<String>,
) -> Follower {
    let (file, dir) = (cluster.feed_file(), cluster.dir.path());
    let credentials =
        Credentials::load(&dir.join("witness-0.toml"), &file.feed).ok().filter(|it| it.address() == listed);
    let disk = Machine::new(listed, cluster.network.clone());
    let config = Config { credentials, upstreams, retention, disk, ..Config::new(file, dir.join(listed)) };
    let follower = Follower::start(config, |_| {}).unwrap();
    follower.listen(TcpListener::bind(inner).unwrap()).unwrap();
    follower
}

impl Cluster {
    /// Only its one witness runs, which gives nobody a file. So the members' copies are the only ones.
    pub fn init_alone(nodes: u64) -> Self {
        let address = fresh_addresses().address;
        let mut cluster = Self::stopped(&witnessed_by(nodes, &address));
        let witness = Fronted::start(&cluster, &address);
        cluster.fronted.insert(witness).denies_files.store(true, Ordering::SeqCst);
        cluster.allow_loss();
        cluster
    }

    /// The same with its members running.
    pub fn start_alone(nodes: u64) -> Self {
        let mut cluster = Self::init_alone(nodes);
        (0..nodes).for_each(|id| cluster.restart(id));
        cluster.wait_until_all_serve();
        cluster.fronted.iter().for_each(Fronted::wait_until_ready);
        cluster
    }
}

impl Drop for Fronted {
    fn drop(&mut self) {
        self.follower.iter().for_each(|follower| explain(&self.listed, follower));
    }
}

impl Fronted {
    /// Waits until it follows the feed, and so is no longer new.
    pub fn wait_until_ready(&self) {
        eventually("the relay is ready", || self.follower.as_ref().unwrap().ready().ok());
    }

    pub fn start(cluster: &Cluster, listed: &str) -> Self {
        let (feed, inner) = (cluster.feed_file().feed.id, fresh_addresses().address);
        let follower = Some(follow(cluster, listed, &inner, Retention::FOR_EVER));
        let [is_silent, hangs_up, is_slow, withholds_files, denies_files, tires] =
            <[Arc<AtomicBool>; 6]>::default();
        let denies = denies_files.clone();
        let listener = cluster.runtime.block_on(tokio::net::TcpListener::bind(listed)).unwrap();
        let (relay, silent, withholds) = (inner.clone(), is_silent.clone(), withholds_files.clone());
        let withheld = Arc::<Mutex<BTreeMap<FileId, Lack>>>::default();
        let refusals = Arc::<Mutex<Vec<Lack>>>::default();
        let (some, may_tire, next, slow, dies) =
            (withheld.clone(), tires.clone(), refusals.clone(), is_slow.clone(), hangs_up.clone());
        let serve = async move |mut caller: tokio::net::TcpStream| -> anyhow::Result<()> {
            let mut preamble = [0; PREAMBLE.len()];
            caller.read_exact(&mut preamble).await?;
            caller.set_nodelay(true)?;
            if ![PREAMBLE, EXTENDED_PREAMBLE].contains(&preamble) {
                let mut relay = tokio::net::TcpStream::connect(&relay).await?;
                relay.set_nodelay(true)?;
                relay.write_all(&preamble).await?;
                return Ok(copy_bidirectional(&mut caller, &mut relay).await.map(drop)?);
            }
            anyhow::ensure!(!silent.load(Ordering::SeqCst));
            let mut relay = connect(&relay, (feed, 0), false, None).await?;
            loop {
                let frame = read_frame(&mut caller, MAX_LIST_BYTES).await?;
                let (own_reply, replies) = match Request::decode(&frame)? {
                    Request::Hello(hello) => (hello.certified.then(|| Reply::Challenge(feed)), 0),
                    Request::Answer(_) => (None, 0),
                    Request::Revocations(_) if dies.load(Ordering::SeqCst) => return Ok(()),
                    Request::File(id) if let Some(&lack) = some.lock().get(&id) => {
                        (Some(Reply::Lacking(lack)), 0)
                    }
                    Request::File(_) | Request::Edge(_) if denies.load(Ordering::SeqCst) => {
                        (Some(Reply::Lacking(Lack::Expired)), 0)
                    }
                    Request::File(_) if withholds.load(Ordering::SeqCst) => {
                        (Some(Reply::Lacking(Lack::Busy)), 0)
                    }
                    Request::Checkpoint | Request::Epochs(_) if let Some(lack) = next.lock().pop() => {
                        (Some(Reply::Lacking(lack)), 0)
                    }
                    Request::Checkpoint | Request::Epochs(_) if may_tire.load(Ordering::SeqCst) => {
                        next.lock().extend([Lack::Busy; 2]);
                        (None, 1)
                    }
                    Request::Epochs(range) => (None, range.end.0 - range.start.0),
                    Request::Checkpoint | Request::File(_) => (None, 1),
                    _ if slow.load(Ordering::SeqCst) => {
                        tokio::time::sleep(Duration::from_secs(1)).await;
                        (None, 1)
                    }
                    _ => (None, 1),
                };
                write_frame(&mut caller, &own_reply.map(|reply| reply.frame()).unwrap_or_default()).await?;
                write_frame(&mut relay, if replies > 0 { &frame } else { &[] }).await?;
                for _ in 0..replies {
                    let reply = read_frame(&mut relay, MAX_DATA_BYTES).await?;
                    write_frame(&mut caller, &reply).await?;
                    if let Reply::Lacking(_) = Reply::decode(&reply)? {
                        break;
                    }
                }
            }
        };
        cluster.runtime.spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                let serve = serve.clone();
                tokio::spawn(async move { serve(caller).await });
            }
        });
        Self {
            follower,
            listed: listed.into(),
            inner,
            is_silent,
            hangs_up,
            is_slow,
            withholds_files,
            denies_files,
            withheld,
            tires,
            refusals,
        }
    }
}
