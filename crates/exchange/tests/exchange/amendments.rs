//! Busts and corrections, under the faults that an acknowledged trade survives. The judge checks every record that is signed.

use std::thread;

use parking_lot::Mutex;
use tickproof_core::{MAX_EDGE_AMENDMENTS, Price, Qty, Seq};
use tickproof_forest::{FileId, Kind, PAGE_EPOCHS};
use tickproof_publisher::{AmendAck, AmendError, Amendment, PublisherFile, Start, amend, check_amendments};
use tokio::task::JoinHandle;

use crate::cluster::{Cluster, eventually};
use crate::judge::Judge;
use crate::machine::names;
use crate::scene::{ALL, Scene};

/// The first stream's trades have their numbers for prices. A new price of 0 stands for a bust. [`timed`] adds the time.
fn change(seq: u64, was: i64, now: i64) -> Amendment {
    let (symbol, now) =
        (["COPPER", "GOLD", "TIN"][seq as usize % 3].into(), (now != 0).then_some((Price(now), Qty(1))));
    Amendment { seq: Seq(seq), symbol, was: (Price(was), Qty(1)), now, id: String::new(), was_time_ns: 0 }
}

pub fn bust(seq: u64) -> Amendment {
    change(seq, seq as i64, 0)
}

fn timed(judge: &Mutex<Judge>, rows: &[Amendment]) -> Vec<Amendment> {
    let time_ns = |row: &Amendment| judge.lock().trades.get(&row.seq.0).map_or(0, |(_, trade)| trade.time_ns);
    rows.iter().map(|row| Amendment { was_time_ns: time_ns(row), ..row.clone() }).collect()
}

type Running = JoinHandle<Result<Vec<AmendAck>, AmendError>>;

impl Cluster {
    pub fn amender(&self, name: &str) -> PublisherFile {
        let path = self.dir.path().join(name).with_extension("toml");
        self.runtime.block_on(self.operator().add_amender(name, &path)).unwrap();
        PublisherFile::load(&path).unwrap()
    }

    /// Checks that the rows are signed already when they are acknowledged.
    fn start_amending(&self, file: &PublisherFile, rows: &[Amendment]) -> Running {
        let (file, rows, judge) = (file.clone(), timed(&self.judge, rows), self.judge.clone());
        self.runtime.spawn(async move {
            amend(&file, &rows).await.inspect(|acks| judge.lock().amendments_acknowledged(&rows, acks))
        })
    }

    pub fn amend(&self, file: &PublisherFile, rows: &[Amendment]) -> Result<Vec<AmendAck>, String> {
        self.outcome(self.start_amending(file, rows))
    }

    fn outcome(&self, running: Running) -> Result<Vec<AmendAck>, String> {
        self.runtime.block_on(running).unwrap().map_err(|error| error.to_string())
    }

    /// Waits until a node's log has this id.
    fn wait_until_logged(&self, node: u64, id: &str) {
        let has_it = |entry: std::fs::DirEntry| names(&std::fs::read(entry.path()).unwrap_or_default(), id);
        let files = || std::fs::read_dir(self.data_dir(node).join("raft")).unwrap().flatten();
        eventually("the amendment is in the log", || files().any(has_it).then_some(()));
    }

    fn finish_amended(self, trades: u64, amendments: usize) {
        self.recovered();
        self.wait_for_compaction();
        assert_eq!(self.judge.lock().amendments.values().flatten().count(), amendments);
        self.finish(trades);
    }
}

fn with_trades(nodes: u64, trades: u64) -> (Cluster, PublisherFile) {
    let cluster = Cluster::start(nodes);
    cluster.stream("first").publish(trades);
    let file = cluster.amender("control");
    (cluster, file)
}

fn repeated(acks: &[AmendAck]) -> Vec<AmendAck> {
    acks.iter().map(|ack| AmendAck { is_repeat: true, ..*ack }).collect()
}

#[test]
fn rows_are_applied_all_or_none_and_a_repeat_changes_nothing() {
    let (cluster, file) = with_trades(1, 9);
    let rows = [change(9, 9, 20), bust(1), change(9, 20, -4), bust(1)];
    let refusal =
        cluster.amend(&file, &[&rows[..], &[bust(10), change(2, 3, 0), bust(0)]].concat()).unwrap_err();
    assert_eq!(
        refusal.replace("0.00000000", ""),
        "row 5: the feed has no trade 10\nrow 6: trade 2 has price 2 and qty 1, not 3 and 1\n\
         row 7: the feed has no trade 0\nno row was applied"
    );
    assert_eq!(
        cluster.runtime.block_on(check_amendments(&file, &timed(&cluster.judge, &[bust(5)]))).unwrap(),
        0
    );

    let acks = cluster.amend(&file, &rows).unwrap();
    let flags = Vec::from_iter(acks.iter().map(|ack| (ack.is_repeat, ack.is_superseded)));
    assert_eq!(flags, [(false, true), (false, false), (false, false), (true, false)]);
    let stream = cluster.open(&file, "own", Start::New);
    assert_eq!(
        cluster.runtime.block_on(stream.publisher.amend(&timed(&cluster.judge, &rows))).unwrap(),
        repeated(&acks)
    );
    assert_eq!(cluster.amend(&file, &[]), Ok(Vec::new()));
    let refusal = cluster.amend(&file, &[bust(1), change(1, 1, 2), bust(2)]).unwrap_err();
    assert!(
        refusal.contains("row 2: trade 1 has been busted") && refusal.contains("has 1 of the other rows"),
        "{refusal}"
    );
    cluster.finish_amended(9, 3);
}

#[test]
#[ignore = "long"]
fn only_a_publisher_with_the_right_amends_and_only_until_it_is_revoked() {
    let (cluster, file) = with_trades(1, 3);
    assert!(cluster.amend(&cluster.publisher_file(), &[bust(1)]).unwrap_err().contains("--may-amend"));
    assert_eq!(cluster.status(0).amenders, Some(vec!["control".into()]));
    let (operator, path) = (cluster.operator(), cluster.dir.path().join("plain.toml"));
    cluster.runtime.block_on(operator.revoke_publisher("control")).unwrap();
    assert!(cluster.amend(&file, &[bust(1)]).unwrap_err().contains("revoked"));
    cluster.runtime.block_on(operator.add_publisher("control", &path)).unwrap();
    assert!(
        cluster.amend(&PublisherFile::load(&path).unwrap(), &[bust(1)]).unwrap_err().contains("--may-amend")
    );
    cluster.finish_amended(3, 0);
}

#[test]
#[ignore = "long"]
fn of_rival_requests_one_wins_and_more_than_a_page_holds_takes_several() {
    let count = MAX_EDGE_AMENDMENTS as u64 + 10;
    let (cluster, file) = with_trades(1, count);
    let [busts, corrections] =
        [0, -7].map(|now| Vec::from_iter((1..=count).map(|seq| change(seq, seq as i64, now))));
    let running =
        [&busts, &corrections, &busts, &corrections].map(|rows| cluster.start_amending(&file, rows));
    let outcomes = running.map(|running| cluster.outcome(running));
    let won = outcomes.each_ref().map(Result::is_ok);
    assert!(won == [true, false, true, false] || won == [false, true, false, true], "{won:?}");
    assert_eq!(cluster.judge.lock().amendments.len(), 2);
    cluster.finish_amended(count, count as usize);
}

#[test]
#[ignore = "long"]
fn an_amendment_that_a_dead_leader_had_committed_is_signed_and_acknowledged_once() {
    let (mut cluster, file) = with_trades(3, 6);
    let [leader, follower, _] = cluster.roles();
    let rows = [Amendment { id: "ticket-1".into(), ..change(3, 3, 50) }];
    let running = cluster.start_amending(&file, &rows);
    cluster.wait_until_logged(follower, "ticket-1");
    cluster.kill(&[leader]);
    let acks = cluster.outcome(running).unwrap();

    // An erased member, which gets a snapshot and files, builds the same heads and knows the amendment when it leads.
    cluster.wait_for_compaction();
    cluster.wipe(leader);
    cluster.restart(leader);
    cluster.wait_until_all_serve();
    while let [other, _, _] = cluster.roles()
        && other != leader
    {
        cluster.stop(other);
        cluster.restart(other);
        cluster.wait_until_all_serve();
    }
    assert_eq!(cluster.amend(&file, &rows), Ok(repeated(&acks)));
    cluster.amend(&file, &[change(3, 50, 0), bust(6)]).unwrap();
    cluster.finish_amended(6, 3);
}

#[test]
#[ignore = "long"]
fn chains_of_corrections_from_several_publishers_outlast_every_way_of_losing_a_leader() {
    let (mut cluster, file) = with_trades(3, 4);
    let (stop, runtime, judge) =
        (&std::sync::OnceLock::new(), cluster.runtime.clone(), cluster.judge.clone());
    let chain = |seq: u64| {
        let mut price = seq as i64;
        while stop.get().is_none() {
            let rows = [change(seq, price, price + 10), change(seq, price + 10, price + 20)];
            let acks = runtime.block_on(amend(&file, &timed(&judge, &rows))).unwrap();
            judge.lock().amendments_acknowledged(&rows, &acks);
            price += 20;
            thread::sleep(std::time::Duration::from_millis(150 * seq));
        }
        price as usize / 10
    };
    let amendments = thread::scope(|scope| {
        let chains = [1, 2, 3].map(|seq| scope.spawn(move || chain(seq)));
        for round in 0..9 {
            let [leader, _, _] = cluster.roles();
            let paused = (round % 3 == 0).then(|| cluster.pause(leader));
            match round % 3 {
                0 => {}
                1 => cluster.isolate(&[leader]),
                _ => cluster.kill(&[leader]),
            }
            cluster.wait_for_compaction();
            drop(paused);
            cluster.heal();
            (round % 3 == 2).then(|| cluster.restart(leader));
            cluster.wait_until_all_serve();
        }
        stop.set(()).unwrap();
        chains.map(|chain| chain.join().unwrap()).iter().sum()
    });
    assert!(amendments > 50, "{amendments}");
    cluster.finish_amended(4, amendments);
}

#[test]
#[ignore = "long"]
fn a_restore_keeps_the_amendments_of_the_backup_and_those_that_only_a_relay_held() {
    let mut scene = Scene::start(&[]);
    let (file, rows) = (scene.cluster.amender("control"), [change(1, 1, 30), change(1, 30, 1), bust(4)]);
    scene.cluster.amend(&file, &rows[..1]).unwrap();
    scene.cluster.runtime.block_on(scene.cluster.operator().backup(&scene.backup)).unwrap();
    let acks = scene.cluster.amend(&file, &rows).unwrap();
    scene.lose(&ALL);
    scene.restore(&ALL);
    let cluster = scene.cluster;
    cluster.recovered().unwrap();

    assert!(cluster.amend(&file, &rows).unwrap_err().contains("revoked"));
    let file = cluster.amender("again");
    assert_eq!(cluster.amend(&file, &rows), Ok(repeated(&acks)));
    cluster.amend(&file, &[bust(5), bust(1)]).unwrap();
    cluster.finish_amended(5, 5);
}

#[test]
#[ignore = "long"]
fn an_amendment_that_needs_a_file_which_no_member_has_is_refused() {
    let mut cluster = Cluster::start_alone(3);
    cluster.stream("first").publish(5);
    let file = cluster.amender("control");
    cluster.wait_for_compaction();
    cluster.kill(&ALL);
    ALL.into_iter().for_each(|id| cluster.restart(id));
    cluster.wait_until_all_serve();
    let page = cluster.judge.lock().trades[&1].0 / PAGE_EPOCHS;
    cluster.damage(&ALL, FileId { kind: Kind::Trades, page });
    let refusal = cluster.amend(&file, &[bust(1)]).unwrap_err();
    assert!(refusal.contains("is missing at every member"), "{refusal}");
}

#[test]
#[ignore = "long"]
fn a_leader_mends_the_files_that_an_amendment_needs() {
    let (mut cluster, file) = with_trades(3, 5);
    let acks = cluster.amend(&file, &[bust(1)]).unwrap();
    cluster.wait_for_compaction();
    cluster.kill(&ALL);
    ALL.into_iter().for_each(|id| cluster.restart(id));
    cluster.wait_until_all_serve();
    let ([leader, _, _], traded) = (cluster.roles(), cluster.judge.lock().trades[&1].0);
    cluster.damage(&[leader], FileId { kind: Kind::Trades, page: traded / PAGE_EPOCHS });
    cluster.damage(&[leader], FileId { kind: Kind::Page, page: acks[0].epoch / PAGE_EPOCHS });
    assert_eq!(cluster.amend(&file, &[bust(1), bust(4)]).unwrap()[..1], repeated(&acks));
    cluster.finish_amended(5, 2);
}

#[test]
#[ignore = "long"]
fn an_expired_trade_is_refused_and_its_earlier_amendment_is_still_a_repeat() {
    let mut cluster = Cluster::init(1, Vec::new());
    let path = cluster.dir.path().join("exchange-0/node.toml");
    cluster.restart(0);
    cluster.stream("first").publish(3);
    let file = cluster.amender("control");
    let acks = cluster.amend(&file, &[bust(1)]).unwrap();
    cluster.stop(0);
    std::fs::write(&path, format!("retention_s = 2\n{}", std::fs::read_to_string(&path).unwrap())).unwrap();
    cluster.restart(0);
    cluster.keep_releasing();
    let refusal = eventually("the trade expires", || {
        cluster.runtime.block_on(check_amendments(&file, &timed(&cluster.judge, &[bust(2)]))).err()
    });
    assert!(refusal.to_string().contains("row 1: trade 2 is older than the exchange keeps"), "{refusal}");
    cluster.stream("second").publish(3);
    assert_eq!(cluster.amend(&file, &[bust(1), change(4, 1, 0)]).unwrap()[..1], repeated(&acks));
    cluster.finish_amended(6, 2);
}
