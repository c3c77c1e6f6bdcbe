//! `/watch`: sharing, resuming and slow readers.

use std::collections::VecDeque;
use std::process::Command;

use serde_json::Value;
use tickproof_core::{Epoch, Timetable};
use tickproof_disk::copy_folder;
use tickproof_lab::cluster::Node;
use tickproof_lab::liar::Mode;

use super::rig::{Reply, Server, target};
use crate::amendments::time_ns;
use crate::rollbacks::{publish, restart, roll_back};
use crate::support::{Ledger, Network, QUERIES, Run, results, skip, wait_until};

const COUNT: &str = "SELECT count FROM trades WINDOW 1h";

fn epoch(event: &Value) -> u64 {
    event["epoch"].as_u64().unwrap_or(0)
}

fn has_count(count: u64) -> impl Fn(&Value) -> bool {
    move |event| event["rows"][0]["count"] == count
}

/// One reader's results as those of query `number`, with each later `reset` turned into the change that it stands for.
fn as_one_run(number: usize, events: &[Value]) -> Vec<Value> {
    let (mut window, mut run) = (VecDeque::new(), Vec::new());
    for mut result in results(events, 0).into_iter().cloned() {
        result["query"] = number.into();
        if let Some(repeated) = result["repeated"].as_u64().map(|count| count as usize) {
            let expired = window.len() - repeated;
            assert!(
                result["added"]
                    .as_array_mut()
                    .unwrap()
                    .drain(..repeated)
                    .eq(window.range(expired..).cloned())
            );
            (result["reset"], result["expired"]) = (false.into(), expired.into());
        }
        window.drain(..result["expired"].as_u64().unwrap_or(0) as usize);
        window.extend(result["added"].as_array().into_iter().flatten().cloned());
        run.push(result);
    }
    run
}

#[test]
#[ignore = "long"]
fn readers_that_join_late_and_resume_anywhere_get_each_exact_result_once_from_shared_subscriptions() {
    let network = Network::start(1);
    let ledger = Ledger::new(network.dir(), 20_000);
    let publisher = ledger.publish(&["--rate", "400", "trades.csv"]);
    ledger.wait_for_more();
    let read = |desk: &mut [Reply; QUERIES.len()], count| {
        desk.iter_mut().for_each(|reply| (0..count).for_each(|_| _ = reply.result()))
    };
    let resume = |desk: &mut [Reply; QUERIES.len()], server: &Server| {
        for (reply, query) in desk.iter_mut().zip(QUERIES) {
            reply.events = std::mem::replace(reply, server.resume(query, &reply.last_id)).events;
        }
        read(desk, 2);
    };
    let first = Server::start(&network, &[]);
    let mut early = QUERIES.map(|query| first.watch(query));
    read(&mut early, 6);
    let mut late =
        QUERIES.map(|query| first.watch(&query.replace("SELECT", " select ").replace("1h", "60m")));
    read(&mut late, 2);
    first.wait_for("subscriptions", QUERIES.len() as u64);
    resume(&mut early, &first);

    first.run.killed();
    let second = Server::start(&network, &[]);
    let mut desks = [late, early];
    desks.iter_mut().for_each(|desk| resume(desk, &second));
    desks.iter_mut().flatten().for_each(|reply| _ = reply.until(|event| event["fresh"] == true));
    second.wait_for("subscriptions", QUERIES.len() as u64);
    assert_eq!(second.metric("readers"), 2 * QUERIES.len() as u64);
    let from_genesis = QUERIES.map(|query| second.get(&(target("/watch", query) + "&from=0")));

    publisher.killed();
    ledger.publish(&["--resume", "trades.csv"]).succeeds();
    let last = epoch(ledger.acks().last().unwrap());
    for mut desk in desks.into_iter().chain([from_genesis]) {
        desk.iter_mut()
            .for_each(|reply| _ = reply.until(|event| epoch(event) > last + 5 && event["fresh"] == true));
        assert!(desk.iter().all(|reply| reply.count("rewritten") == 0 && reply.count("caught_up") > 0));
        ledger.check(&Vec::from_iter(
            desk.iter().enumerate().flat_map(|(at, reply)| as_one_run(at, &reply.events)),
        ));
    }
    second.wait_for("readers", 0);
    second.wait_for("subscriptions", 0);
}

#[test]
#[ignore = "long"]
fn a_reader_that_stops_holds_up_nobody_misses_nothing_and_is_given_nothing_old_as_fresh() {
    const TAPE: &str = "SELECT * FROM trades WINDOW 300ms";
    const TRADES: u64 = 80_000;
    let network = Network::start(1);
    let server = Server::start(&network, &[]);
    let [mut slow, mut quick] = [TAPE; 2].map(|query| server.watch(query));
    _ = (slow.result(), quick.result());
    let _publisher = Ledger::new(network.dir(), TRADES as usize).publish(&["--rate", "20000", "trades.csv"]);
    let last = epoch(&quick.until(|event| {
        event["added"].as_array().and_then(|it| it.last()).is_some_and(|it| it["seq"] == TRADES)
    }));
    let end = epoch(&quick.until(|event| epoch(event) > last + 21));

    slow.until(|event| epoch(event) > end && event["fresh"] == true);
    assert!(slow.count("stale") > 0);
    assert!(
        slow.events.iter().any(|event| event["repeated"].is_u64()),
        "the server kept the reader's backlog"
    );
    let run = as_one_run(0, &slow.events);
    assert!(run.windows(2).all(|pair| epoch(&pair[0]) + 1 == epoch(&pair[1])));
    let trades =
        run.iter().flat_map(|result| result["added"].as_array().unwrap().iter().map(move |it| (it, result)));
    assert!(trades.clone().map(|(trade, _)| trade["seq"].as_u64().unwrap()).eq(1..=TRADES));
    // The first few were in the connection when the reader stopped.
    assert!(trades.skip(TRADES as usize / 2).all(|(_, result)| result["fresh"] == false));
    server.wait_for("subscriptions", 1);
}

#[test]
#[ignore = "long"]
fn readers_of_changes_share_a_subscription_and_their_ids_keep_up() {
    let (network, query) = (Network::start(1), &format!("{COUNT} ON CHANGE"));
    let server = Server::start(&network, &[]);
    let mut early = server.watch(query);
    let first = epoch(&early.result());
    let reminded = epoch(&early.until(|event| event["event"] == "unchanged" && epoch(event) > first + 30));
    assert_eq!(early.last_id, reminded.to_string());
    let mut late = server.watch(query);
    assert!(epoch(&late.result()) >= reminded);
    server.wait_for("subscriptions", 1);
    publish(&network, "one", 1);
    for mut reader in [early, late] {
        reader.until(has_count(1));
        assert_eq!(reader.count("result"), 2);
    }
}

#[test]
#[ignore = "long"]
fn a_new_reader_of_a_long_step_keeps_to_the_first_readers_rhythm() {
    let (network, query) = (Network::start(1), &format!("{COUNT} EVERY 1h"));
    let server = Server::start(&network, &[]);
    let mut early = server.watch(query);
    let first = epoch(&early.result());
    server.watch(COUNT).until(|event| epoch(event) > first + 30);
    assert!(server.get_ok(&target("/query", query)).contains(r#""fresh":true"#));
    let late = server.watch(query).result();
    assert_eq!((epoch(&late), &late["fresh"]), (first, &false.into()));
}

/// Such an id may be from other zone rules, so its own reader is told only of the amendments since.
#[test]
fn a_new_reader_is_told_of_a_whole_step_after_another_has_resumed_within_it() {
    let network = Network::brisk(1);
    publish(&network, "tin", 2);
    network.operate(&["publishers", "add", "control", "--may-amend", "--out", "control.toml"]).succeeds();
    network
        .run(&["publish", "--to=publisher.toml", "--stream=tin", "--resume", "--acks=acks", "trades.csv"])
        .succeeds();
    let rows =
        format!("action,seq,symbol,was_price,was_qty,was_time_ns\nbust,1,TIN,1,1,{}\n", time_ns(&network, 1));
    std::fs::write(network.dir().join("bust.csv"), rows).unwrap();
    let bust = epoch(&network.run(&["amend", "--to", "control.toml", "bust.csv"]).succeeds().events()[0]);
    let with_next_result = |minute| {
        let query = format!("{COUNT} EVERY 6400ms ALIGNED TO '00:0{minute} America/Panama'");
        let timetable = Timetable::new(&network.feed_file().feed, &query.parse().unwrap()).unwrap();
        (timetable.first_from(Epoch(bust)).unwrap().0, query)
    };
    // Another offset, in whole quarters of an hour, could move these results by any multiple of 0.8 s.
    let shift = 800_000_000 / network.feed_file().feed.epoch_ns;
    let (next, query) = (0..8).map(with_next_result).filter(|(next, _)| *next >= bust + shift).min().unwrap();
    let [shared, other] = [(); 2].map(|()| Server::start(&network, &[]));
    let merging = Server::start(&network, &[]);
    let mut live = merging.get(&format!("{}&from={next}", target("/watch", &query)));
    let mut resumed = shared.resume(&query, &(next - shift).to_string());
    assert_eq!(epoch(&resumed.result()), next);
    let new = shared.watch(&query).result();
    let alone = other.get(&format!("{}&from={}", target("/watch", &query), epoch(&new))).result();
    assert_eq!(new["restated"], alone["restated"]);

    let whole = live.result();
    let mut resumed = merging.resume(&query, &(next - shift).to_string());
    resumed.result();
    merging.wait_for("subscriptions", 1);
    let new = merging.watch(&query).result();
    assert!(epoch(&new) > next || new["restated"] == whole["restated"], "{new}");
}

#[test]
fn the_ids_of_a_new_feed_are_its_epochs() {
    let network = Network::start(1);
    let server = Server::start(&network, &[]);
    let mut reader = server.get(&(target("/watch", COUNT) + "&from=0"));
    reader.result();
    for epoch in 1..20 {
        assert_eq!(reader.result()["epoch"], epoch);
        assert_eq!([&*reader.id_before, &reader.last_id], [epoch - 1, epoch].map(|it| it.to_string()));
    }
    assert!(server.resume(COUNT, "99999999").expect(200, "").ends_with("not from this feed\"}\n\n: end\n\n"));
}

#[test]
#[ignore = "long"]
fn a_reader_that_comes_late_in_an_outage_is_told_that_it_is_stale() {
    let network = Network::start(1);
    let server = Server::start(&network, &[]);
    let mut early = server.watch(COUNT);
    early.result();
    network.kill_together(&[Node::Relay(0)]).unwrap();
    early.until(|event| event["event"] == "stale");
    // The server remembers events for 30 s.
    std::thread::sleep(std::time::Duration::from_secs(40));
    server.resume(COUNT, &early.last_id).until(|event| event["event"] == "stale");
}

#[test]
#[ignore = "long"]
fn an_id_tells_a_new_server_of_a_rollback_and_never_of_a_plain_restart() {
    let network = Network::start(1);
    let rewrites = |id: &str, count| {
        let server = Server::start(&network, &[]);
        // Its log has the same epochs, of the present history.
        let mut other = server.get(&(target("/watch", COUNT) + "&from=0"));
        other.until(has_count(count));
        let [shared, alone] = [server, Server::start(&network, &[])].map(|server| {
            let mut reader = server.resume(COUNT, id);
            assert_eq!((epoch(&reader.result()) - 1).to_string(), id.split('@').next().unwrap());
            let before_any_result = reader.count("rewritten");
            reader.until(has_count(count));
            assert_eq!((reader.count("rewritten"), reader.count("rejected")), (before_any_result, 0));
            before_any_result
        });
        assert_eq!(shared, alone);
        alone
    };
    let server = Server::start(&network, &[]);
    let mut running = server.watch(COUNT);
    publish(&network, "kept", 1);
    running.until(has_count(1));
    let kept = running.last_id.clone();
    restart(&network, |data, image| copy_folder(data, image).unwrap());
    running.until(|event| event["history"].is_string());
    publish(&network, "lost", 2);
    while running.result()["history"].is_string() {
        assert_eq!(running.last_id, epoch(running.events.last().unwrap()).to_string());
    }
    let in_stop = running.id_before.clone();
    let (bare, _) = in_stop.split_once('@').unwrap();
    running.until(has_count(3));
    let lost = running.last_id.clone();
    assert_eq!([&kept, &in_stop, &lost].map(|id| rewrites(id, 3)), [0, 0, 0]);

    restart(&network, roll_back);
    publish(&network, "new", 7);
    running.until(has_count(8));
    assert_eq!(running.count("rewritten"), 1);
    assert_eq!([&*kept, &in_stop, bare, &lost].map(|id| rewrites(id, 8)), [0, 1, 1, 1]);
}

#[test]
#[ignore = "long"]
fn after_a_recovery_every_id_and_place_names_the_new_timeline() {
    let (network, query) = (Network::brisk(1), &format!("{COUNT} ON CHANGE"));
    let server = Server::start(&network, &[]);
    let mut running = server.watch(query);
    network.operate(&["backup", "--to", "backup"]).succeeds();
    publish(&network, "kept", 1);
    running.until(has_count(1));
    network.restore_all("backup");
    network.recover(&[]);
    while !running.last_id.ends_with("@1") {
        // An epoch within the outage would need its longer id.
        running.until(|event| event["event"] == "unchanged" && event["history"].is_null());
    }
    assert_eq!(running.events.last().unwrap()["timeline"], 1);
    let other = Server::start(&network, &[]);
    let mut resumed = other.resume(query, &running.last_id);
    resumed.until(has_count(1));
    assert_eq!([running, resumed].map(|reader| reader.count("rewritten")), [0, 0]);
}

#[test]
#[ignore = "long"]
fn readers_get_only_exact_results_past_a_lying_relay_and_a_dead_one() {
    let network = Network::with(|spec| (spec.relays, spec.liars) = (3, [(0, None)].into()));
    let ledger = Ledger::new(network.dir(), 20_000);
    let publisher = ledger.publish(&["--rate", "200", "trades.csv"]);
    let relays = [0, 1, 2].map(|relay| format!("--relay={}", network.relay(relay)));
    ledger.wait_for_more();
    [1, 2].into_iter().for_each(|relay| network.pause(Node::Relay(relay)).unwrap());
    let server = Server::start(&network, &[&relays[0], &relays[1], &relays[2]]);
    let mut desk = QUERIES.map(|query| server.watch(query));
    network.lie(0, Some(Mode::Alter)).unwrap();
    wait_until("a lie is rejected", || server.metric("rejected_total") > 0);
    network.resume(Node::Relay(1)).unwrap();
    desk[0].until(|event| event["event"] == "result" && event["relay"] == network.relay(1));
    network.kill(Node::Relay(1)).and_then(|()| network.resume(Node::Relay(2))).unwrap();

    publisher.killed();
    ledger.publish(&["--resume", "trades.csv"]).succeeds();
    let last = epoch(ledger.acks().last().unwrap());
    desk.iter_mut().for_each(|reply| _ = reply.until(|event| epoch(event) > last));
    ledger.check(&Vec::from_iter(
        desk.iter().enumerate().flat_map(|(at, reply)| as_one_run(at, &reply.events)),
    ));
}

#[test]
#[ignore = "long"]
fn the_java_example_reads_on_through_a_restart_of_the_server() {
    if Command::new("javac").arg("-version").output().is_err() {
        return skip("no JDK is installed");
    }
    let network = Network::start(1);
    let Server { run, address } = Server::start(&network, &[]);
    let example = concat!(env!("CARGO_MANIFEST_DIR"), "/../serve/examples/Watch.java");
    assert!(
        include_str!("../../../../../docs/serve.md").contains(&std::fs::read_to_string(example).unwrap())
    );
    let mut java = Run::start(Command::new("java").args([example, &format!("http://{address}"), COUNT]));
    java.wait_for_event("a first result", has_count(0));
    run.killed();
    publish(&network, "meanwhile", 3);
    let _again = network.run(&["serve", "--feed=feed.toml", "--listen", &address]);
    java.wait_for_event("the new trades", has_count(3));
    assert!(results(&java.events(), 0).windows(2).all(|pair| epoch(pair[0]) + 1 == epoch(pair[1])));
}
