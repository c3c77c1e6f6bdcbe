//! A real relay behind a front that can fall silent, slow down or withhold history.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tickproof_feed::wire::{
    Lack, MAX_LIST_BYTES, PREAMBLE, Reply, Request, connect, read_frame, write_frame,
};
use tickproof_feed::{Config, Follower, MAX_DATA_BYTES};
use tickproof_forest::{FileId, Retention};
use tokio::io::AsyncReadExt;

use crate::cluster::{Cluster, fresh_addresses};

/// A relay that always follows the feed, behind a front at its listed address that can withhold.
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
    /// Files that it does not give, and what it says.
    pub withheld: Arc<Mutex<BTreeMap<FileId, Lack>>>,
    /// Whether each checkpoint or epoch leaves it too busy for the next two calls for either.
    pub tires: Arc<AtomicBool>,
    /// Its answers to the next such calls.
    pub refusals: Arc<Mutex<Vec<Lack>>>,
}

pub fn follow(cluster: &Cluster, listed: &str, inner: &str, retention: Retention) -> Follower {
    let follower = Follower::start(
        Config { retention, ..Config::new(cluster.feed_file(), cluster.dir.path().join(listed)) },
        |_| {},
    )
    .unwrap();
    follower.listen(TcpListener::bind(inner).unwrap()).unwrap();
    follower
}

impl Fronted {
    pub fn start(cluster: &Cluster, listed: &str) -> Self {
        let (feed, inner) = (cluster.feed_file().feed.id, fresh_addresses().address);
        let follower = Some(follow(cluster, listed, &inner, Retention::FOR_EVER));
        let [is_silent, hangs_up, is_slow, withholds_files, tires] = <[Arc<AtomicBool>; 5]>::default();
        let listener = cluster.runtime.block_on(tokio::net::TcpListener::bind(listed)).unwrap();
        let (relay, silent, withholds) = (inner.clone(), is_silent.clone(), withholds_files.clone());
        let withheld = Arc::<Mutex<BTreeMap<FileId, Lack>>>::default();
        let refusals = Arc::<Mutex<Vec<Lack>>>::default();
        let (some, may_tire, next, slow, dies) =
            (withheld.clone(), tires.clone(), refusals.clone(), is_slow.clone(), hangs_up.clone());
        let serve = async move |mut caller: tokio::net::TcpStream| -> anyhow::Result<()> {
            anyhow::ensure!(!silent.load(Ordering::SeqCst));
            let mut relay = connect(&relay, (feed, 0), false, None).await?;
            caller.read_exact(&mut [0; PREAMBLE.len()]).await?;
            loop {
                let frame = read_frame(&mut caller, MAX_LIST_BYTES).await?;
                let (own_reply, replies) = match Request::decode(&frame)? {
                    Request::Hello(hello) => (hello.certified.then(|| Reply::Challenge(feed)), 0),
                    Request::Answer(_) => (None, 0),
                    Request::Revocations(_) if dies.load(Ordering::SeqCst) => return Ok(()),
                    Request::File(id) if let Some(&lack) = some.lock().get(&id) => {
                        (Some(Reply::Lacking(lack)), 0)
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
            withheld,
            tires,
            refusals,
        }
    }
}
