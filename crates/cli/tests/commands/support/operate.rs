//! The operator's commands, on a network with short pages.

use std::fs;
use std::net::TcpStream;

use serde_json::Value;
use tickproof_forest::PAGE_EPOCHS;
use tickproof_lab::cluster::{Node, Ports};

use super::{Network, Run, wait_until};

pub const MEMBERS: [Node; 3] = [Node::Exchange(0), Node::Exchange(1), Node::Exchange(2)];
pub const WITNESS: Node = Node::Witness(0);

impl Network {
    /// Its pages last 640 ms.
    pub fn brisk(relays: usize) -> Self {
        Self::with(|spec| (spec.relays, spec.epoch_ms) = (relays, 20))
    }

    /// Starts one of the operator's commands.
    pub fn operate(&self, args: &[&str]) -> Run {
        self.run(&[args, &["--operator", "operator.toml"]].concat())
    }

    /// What `status --operator` says, without trying the relays.
    pub fn report(&self) -> Value {
        let mut status = self.operate(&["status", "--quick", "--json"]);
        status.exit_code();
        status.events().remove(0)
    }

    /// Waits until a member's newest page is `pages` after the present one.
    pub fn pass_pages(&self, pages: u64) {
        let operator = tickproof_exchange::Operator::load(self.dir().join("operator.toml")).unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let page = || {
            let statuses = runtime.block_on(operator.status()).into_iter().filter_map(|(_, it)| it.ok());
            statuses.map(|status| status.next_epoch / PAGE_EPOCHS).max().unwrap()
        };
        let target = page() + pages;
        wait_until("pages end", || page() >= target);
    }

    /// A query for the trades from the genesis until the last epoch that has ended.
    pub fn trades_until_now(&self) -> String {
        let (feed, now_ns) = (self.feed_file().feed, jiff::Timestamp::now().as_nanosecond() as u64);
        let [start, end] = [feed.genesis_ns, now_ns - now_ns % feed.epoch_ns]
            .map(|ns| jiff::Timestamp::from_nanosecond(ns.into()).unwrap());
        format!("SELECT * FROM trades DURING '{start}' TO '{end}'")
    }

    /// Prepares the node `exchange-NUMBER`, and starts it once `edit` has had its `node.toml`.
    pub fn start_successor(
        &self,
        number: usize,
        ports: &mut Ports,
        edit: impl FnOnce(String) -> String,
    ) -> Run {
        let (address, feed) = (ports.take().unwrap(), ports.take().unwrap());
        self.operate(&["members", "prepare", "--address", &address, "--feed", &feed]).succeeds();
        let config = self.dir().join(format!("exchange-{number}/node.toml"));
        fs::write(&config, edit(fs::read_to_string(&config).unwrap())).unwrap();
        let node = self.run(&["exchange", "--config", config.to_str().unwrap()]);
        wait_until("the new node listens", || TcpStream::connect(&address).is_ok());
        node
    }

    /// Erases a member's data, and starts to restore it from the folder `from`.
    pub fn restore(&self, member: usize, from: &str) -> Run {
        self.wipe(Node::Exchange(member)).unwrap();
        self.run(&["restore", "--config", &format!("exchange-{member}/node.toml"), "--from", from])
    }

    /// Does so for every member, and starts them. They then wait for [`recover`](Self::recover).
    pub fn restore_all(&self, from: &str) {
        self.kill_together(&MEMBERS).unwrap();
        (0..MEMBERS.len()).for_each(|member| drop(self.restore(member, from).succeeds()));
        MEMBERS.into_iter().for_each(|node| self.restart(node).unwrap());
    }

    /// The same, but the witness has lost its disk too.
    pub fn restore_all_without_the_witness(&self, from: &str) {
        self.kill_together(&MEMBERS).unwrap();
        self.erase(WITNESS);
        (0..MEMBERS.len()).for_each(|member| drop(self.restore(member, from).succeeds()));
        MEMBERS.into_iter().for_each(|node| self.restart(node).unwrap());
    }

    /// Restarts a node with a new disk.
    pub fn erase(&self, node: Node) {
        self.wipe(node).and_then(|()| self.restart(node)).unwrap();
    }

    /// Ends a restore without these relays, and gives the first publisher a new `publisher.toml`.
    pub fn recover(&self, without: &[&str]) {
        self.recover_with(&Vec::from_iter(without.iter().flat_map(|it| ["--without", it])));
    }

    /// The same after the witness has lost its disk, which the operator must own up to.
    pub fn recover_at_a_loss(&self) {
        assert!(self.operate(&["recover"]).ends_with(1).stderr().contains("--accept-loss"));
        self.recover_with(&["--accept-loss=0-"]);
    }

    pub fn recover_with(&self, flags: &[&str]) {
        let args = [&["recover"], flags].concat();
        assert!(self.operate(&args).succeeds().stdout().contains("\n    first\n"));
        let feed: tickproof_core::FeedFile =
            fs::read_to_string(self.dir().join("feed.toml")).unwrap().parse().unwrap();
        assert!(
            feed.lowest_serial >= tickproof_core::Timeline::SERIALS,
            "the lost disks' keys are still accepted"
        );
        fs::remove_file(self.dir().join("publisher.toml")).unwrap();
        self.operate(&["publishers", "add", "first", "--out", "publisher.toml"]).succeeds();
    }
}
