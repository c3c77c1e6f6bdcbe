//! The operator's witnesses of a [`Cluster`]. Each is a real follower of the feed, on a disk that can fail.

use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tempfile::TempDir;
use tickproof_core::FeedFile;
use tickproof_exchange::Topology;
use tickproof_feed::{ArchiveFile, Config, Credentials, Follower, Holder, inspect};
use tickproof_forest::{Retention, View};
use tokio::runtime::Builder;

use crate::cluster::{Cluster, copy_folder, eventually, fresh_addresses};
use crate::machine::{Disk, Machine};
use crate::relay::stuck_server;

pub struct Witness {
    pub address: String,
    /// Its disk. Its network is the real one.
    pub machine: Arc<Machine>,
    /// What it keeps from its next start on.
    pub retention: Retention,
    pub follower: Option<Follower>,
    feed_file: FeedFile,
    credentials: PathBuf,
    home: TempDir,
}

impl Witness {
    /// It does not run yet.
    pub fn new(cluster: &Cluster, address: &str, credentials: PathBuf) -> Self {
        Self {
            address: address.into(),
            machine: Machine::new(address, cluster.network.clone()),
            retention: Retention::FOR_EVER,
            follower: None,
            feed_file: cluster.feed_file(),
            credentials,
            home: TempDir::new().unwrap(),
        }
    }

    /// Those that `init` has written files for, with the archive first.
    pub fn all_of(cluster: &Cluster, topology: &Topology) -> Vec<Self> {
        let archive = topology.archive.iter().map(|address| (address, "archive.toml".to_owned()));
        let others = topology.witnesses.iter().flatten().enumerate();
        archive
            .chain(others.map(|(number, address)| (address, format!("witness-{number}.toml"))))
            .map(|(address, name)| Self::new(cluster, address, cluster.dir.path().join(name)))
            .collect()
    }

    pub fn dir(&self) -> PathBuf {
        self.home.path().join("data")
    }

    pub fn start(&mut self) {
        self.follow();
        self.listen();
    }

    /// Starts it, but it takes no call until it is told to [listen](Self::listen).
    pub fn follow(&mut self) {
        self.follow_only(Vec::new());
    }

    /// Restarts it where it takes calls, and gets no epoch.
    pub fn cut_off(&mut self) {
        self.stop();
        self.follow_only(vec![fresh_addresses().feed]);
        self.listen();
    }

    /// Brings its stopped disk as far as `view`, which no member need have.
    pub fn advance_to(&mut self, view: Arc<View>) {
        let (address, dir, end) = (fresh_addresses().feed, TempDir::new().unwrap(), view.end());
        let _source = stuck_server(&self.feed_file, dir.path(), &address, view);
        self.follow_only(vec![address]);
        self.listen();
        self.wait_for(end.0 - 1);
        self.stop();
    }

    fn follow_only(&mut self, upstreams: Vec<String>) {
        assert!(self.follower.is_none(), "{} runs already", self.address);
        let (path, feed) = (&self.credentials, &self.feed_file.feed);
        let (credentials, archive_of) = match ArchiveFile::load(path, feed).unwrap() {
            Some(ArchiveFile { members, credentials }) => (credentials, Some(members)),
            None => (Credentials::load(path, feed).unwrap(), None),
        };
        self.machine.switch_on(&[]);
        let config = Config {
            credentials: Some(credentials),
            archive_of,
            upstreams,
            retention: self.retention,
            disk: self.machine.clone(),
            ..Config::new(self.feed_file.clone(), self.dir())
        };
        self.follower = Some(Follower::start(config, |_| {}).unwrap());
    }

    pub fn listen(&self) {
        self.follower.as_ref().unwrap().listen(TcpListener::bind(&self.address).unwrap()).unwrap();
    }

    pub fn stop(&mut self) {
        *self.machine.disk.lock() = Disk::Working;
        self.follower = None;
    }

    /// Stops it as a loss of power does.
    pub fn kill(&mut self) {
        *self.machine.disk.lock() = Disk::SyncFails;
        self.follower = None;
        self.machine.lose_unsynced_writes();
    }

    /// Erases its disk, while it is stopped.
    pub fn wipe(&self) {
        fs::remove_dir_all(self.dir()).unwrap();
    }

    /// Takes an image of its disk, for which it stops a moment.
    pub fn image(&mut self) -> TempDir {
        let (image, ran) = (TempDir::new().unwrap(), self.follower.is_some());
        self.stop();
        copy_folder(&self.dir(), image.path());
        ran.then(|| self.start());
        image
    }

    /// Leaves it stopped.
    pub fn put_back(&mut self, image: &Path) {
        self.stop();
        self.wipe();
        copy_folder(image, &self.dir());
    }

    /// Waits until it follows the feed, and so is no longer new.
    pub fn wait_until_ready(&self) {
        eventually("the witness is ready", || self.follower.as_ref().unwrap().ready().ok());
    }

    /// Waits until it holds every epoch that has been signed, and the files of all before.
    pub fn catch_up(&self, cluster: &Cluster) {
        let last = cluster.judge.lock().heads.last_key_value().map(|(epoch, _)| *epoch);
        last.into_iter().for_each(|last| self.wait_for(last));
    }

    fn wait_for(&self, epoch: u64) {
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        eventually("the witness has the feed", || {
            let report = runtime.block_on(inspect(&self.feed_file.feed, &self.address)).ok()?;
            (report.newest?.1.head.epoch.0 >= epoch && report.missing_files == 0).then_some(())
        });
    }
}

impl Cluster {
    /// A relay of the operator's that is no witness yet, and does not run.
    pub fn own_relay(&self) -> Witness {
        let address = fresh_addresses().address;
        let path = self.dir.path().join(format!("{address}.toml"));
        self.operator().issue_credentials(&address, Holder::Operator, &path).unwrap();
        Witness::new(self, &address, path)
    }

    /// Starts one more witness, in place of any that is `replaced`. Returns its address.
    pub fn add_witness(&mut self, replaced: Option<&str>) -> String {
        let mut new = self.own_relay();
        new.start();
        new.wait_until_ready();
        let address = self.witnesses.push_mut(new).address.clone();
        self.runtime.block_on(self.operator().change_witnesses(Some(&address), replaced)).unwrap();
        address
    }

    pub fn start_witnesses(&mut self) {
        self.witnesses.iter_mut().for_each(Witness::start);
    }

    pub fn stop_witnesses(&mut self) {
        self.witnesses.iter_mut().for_each(Witness::stop);
    }

    /// Restarts them with new disks, so that they can tell the members nothing.
    pub fn erase_witnesses(&mut self) {
        self.allow_loss();
        self.stop_witnesses();
        self.witnesses.iter().for_each(Witness::wipe);
        self.start_witnesses();
    }
}

/// Says where a relay stands, if the test is failing.
pub fn explain(address: &str, follower: &Follower) {
    if std::thread::panicking() {
        eprintln!("{address}: {:?}, with {} files missing", follower.ready(), follower.missing_files());
    }
}

impl Drop for Witness {
    fn drop(&mut self) {
        self.follower.iter().for_each(|follower| explain(&self.address, follower));
        self.stop();
    }
}

#[test]
fn trades_are_acknowledged_while_three_witnesses_fail_in_turn() {
    let mut cluster = Cluster::with_witnesses(1, 3);
    let mut stream = cluster.stream("a");
    for index in 0..3 {
        cluster.witnesses[index].kill();
        stream.publish(5);
        cluster.witnesses[index].start();
        cluster.witnesses[index].catch_up(&cluster);
    }
    cluster.finish(15);
}

#[test]
#[ignore = "long"]
fn a_witness_whose_disk_is_put_back_or_erased_catches_up() {
    let mut cluster = Cluster::with_witnesses(3, 3);
    let mut stream = cluster.stream("a");
    let image = cluster.witnesses[1].image();
    for is_erased in [false, true] {
        stream.publish(5);
        cluster.wait_for_compaction();
        let witness = &mut cluster.witnesses[1];
        witness.stop();
        if is_erased {
            witness.wipe()
        } else {
            witness.put_back(image.path())
        }
        witness.start();
        cluster.witnesses[1].catch_up(&cluster);
    }
    cluster.finish(10);
}
