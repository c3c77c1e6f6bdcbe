use std::ops::Range;

use super::*;
use crate::bench::faults::Scope;
use crate::bench::ledger::Entry;
use crate::bench::report::{Measured, Report};
use crate::oracle::Seen;
use crate::swarm::Stint;

const QUERY: &str = "SELECT count, vwap FROM trades WINDOW 1s";
const KILL_RELAY: &str = "do = 'kill', target = 'relay'";

/// Ten seconds from 10 s after the genesis, with one fault at 5 s.
fn run(fault: &str, lines: &str) -> Run {
    let workload = format!(
        "duration = '10s'\nmarket.rate = 100\nsubscribers = [{{ share = 1, query = '{QUERY}' }}]
         fault = [{{ at = '5s', {fault} }}]\n{lines}"
    );
    Run::example(&workload, 10 * SECOND)
}

fn report(hits: &[Hit], plant: impl FnOnce(&mut Visit)) -> Report {
    report_on(run(KILL_RELAY, ""), hits, plant)
}

/// The report on one subscriber whose right and prompt results, for epochs 90 to 198, are spoilt by `plant`.
fn report_on(run: Run, hits: &[Hit], plant: impl FnOnce(&mut Visit)) -> Report {
    let mut ledger = Ledger::default();
    for epoch in 0..200 {
        ledger.push(Entry {
            index: epoch * 10,
            count: 10,
            first_seq: epoch * 10 + 1,
            time_ns: epoch * 100 * MS,
        });
    }
    let oracle = Oracle::new(&run.feed.feed);
    ledger.replay(&run.market().unwrap(), &run.feed.feed, |_, trades| oracle.record(trades.iter().copied()));
    let epochs: Vec<_> = (90..199).map(Epoch).collect();
    let outcomes = epochs.iter().zip(oracle.expected(QUERY, &epochs).unwrap());
    let seen =
        outcomes.map(|(epoch, outcome)| Seen { epoch: *epoch, fingerprint: outcome.fingerprint() }).collect();
    let arrivals = vec![Arrival { wait_us: 2000, fresh: true, ..Arrival::default() }; epochs.len()];
    let mut visits = [Visit {
        joined_ns: 9 * SECOND,
        until_ns: 20 * SECOND,
        tracks: vec![Track {
            query: QUERY.into(),
            step: 1,
            stride: None,
            aligning_ns: None,
            seen,
            arrivals,
            skips: Vec::new(),
            asked_ns: 9 * SECOND,
            until_ns: 20 * SECOND,
        }],
        stints: vec![Stint { relay: 0, since_ns: 9 * SECOND }],
        ..Visit::default()
    }];
    plant(&mut visits[0]);
    let crowd = Crowd {
        subscribers: 1,
        part: 0..=0,
        parts: 1,
        ramp_ns: 0..0,
        threads: 1,
        transport: None,
        certificate: None,
        counts_json: false,
    };
    let judge = Judge { run: &run, crowd: &crowd, round_trip: None, hits, clock_error_ns: 0 };
    let mut tally = judge.tally(&visits);
    judge.check(&ledger, &visits, &mut tally).unwrap();
    Report::new(&run, &tally, &Measured::default())
}

fn broken(plant: impl FnOnce(&mut Track)) -> Vec<(&'static str, u64)> {
    let report = report(&[], |visit| plant(&mut visit.tracks[0]));
    let broken: Vec<_> = report.promises().into_iter().filter(|(_, count)| *count > 0).collect();
    assert_eq!(report.failures.is_empty(), broken.is_empty());
    broken
}

fn cut(track: &mut Track, places: Range<usize>) {
    track.seen.drain(places.clone());
    track.arrivals.drain(places);
}

/// Holds up the results from 15 s on by a second, until 16 s or for good, and moves the subscriber meanwhile.
fn fail_over(visit: &mut Visit, recovers: bool) {
    visit.stints.push(Stint { relay: 1, since_ns: 15_500 * MS });
    for (late, arrival) in (0..).zip(&mut visit.tracks[0].arrivals[59..]) {
        arrival.wait_us = if recovers { 1_000_000u32.saturating_sub(late * 100_000) } else { 1_000_000 };
    }
}

fn hit(relay: usize) -> [Hit; 1] {
    [Hit { fault: 0, scope: Scope::Relay(relay), span_ns: 15 * SECOND..u64::MAX }]
}

#[test]
fn a_late_result_counts_for_the_relay_that_owed_it() {
    let by_relay = |hits: &[Hit]| {
        let mut run = run(KILL_RELAY, "");
        run.feed.relays = vec!["first:1".into(), "second:1".into()];
        let relays = report_on(run, hits, |visit| fail_over(visit, true)).by_relay.into_iter();
        Vec::from_iter(
            relays.map(|it| (it.results, it.on_time, it.undisturbed_on_time, it.judged_wait_ms.p99)),
        )
    };
    // Waits fall from 1 s at 15 s, and the move comes at 15.5 s.
    let (first, second) = (Some(0.90909), Some(0.93333));
    assert_eq!(by_relay(&[]), [(55, first, first, Some(1000.0)), (45, second, second, Some(500.0))]);
    assert_eq!(by_relay(&hit(0)), [(55, first, Some(1.0), Some(2.0)), (45, second, Some(1.0), Some(100.0))]);
}

#[test]
fn a_clean_record_passes() {
    let report = report(&[], |_| {});
    assert_eq!((report.held, report.counts.checked, report.wait_ms.max), (1, 109, Some(2.0)));
    assert_eq!(report.failures, [""; 0]);
}

#[test]
fn only_a_skip_that_was_asked_for_and_names_its_results_excuses_them_and_they_count_as_late() {
    let skip = |track: &mut Track, clause: &str, from: u64| {
        cut(track, 50..55);
        (track.query, track.skips) = (format!("{QUERY} {clause}"), vec![(50, Epoch(from)..Epoch(145))]);
    };
    assert_eq!(broken(|track| skip(track, "", 140)), [("skipped", 5)]);
    assert_eq!(broken(|track| skip(track, "LATEST ONLY", 141)), [("skipped", 5)]);
    let report = report(&[], |visit| skip(&mut visit.tracks[0], "LATEST ONLY", 140));
    assert_eq!((report.failures.len(), report.wait_ms.max.map(f64::round)), (0, Some(502.0)));
}

#[test]
fn each_planted_violation_fails_the_run() {
    assert_eq!(broken(|track| track.seen[50].fingerprint ^= 1), [("wrong", 1)]);
    assert_eq!(broken(|track| cut(track, 50..52)), [("skipped", 2)]);
    assert_eq!(broken(|track| track.arrivals[50].wait_us = 2_000_001), [("unmarked_stale", 1)]);
    let repeat = |track: &mut Track| {
        track.seen.insert(50, track.seen[50]);
        track.arrivals.insert(50, track.arrivals[50]);
    };
    assert_eq!(broken(repeat), [("repeated", 1)]);
}

#[test]
fn a_result_that_is_still_owed_waits_for_ever_and_fails_the_run_but_is_not_skipped() {
    let report = report(&[], |visit| cut(&mut visit.tracks[0], 106..109));
    assert_eq!((report.held, report.wait_ms.p99), (0, Some(1e9)));
    let counts = report.counts;
    assert_eq!((counts.owed, counts.skipped, counts.behind, counts.untold), (3, 0, 1, 1));
    assert_eq!(report.failures, ["3 results were still owed when the swarm stopped waiting"]);
}

#[test]
fn a_subscriber_who_is_let_in_late_is_not_held() {
    let report = report(&[], |visit| {
        visit.refusals_ns.push(9 * SECOND);
        cut(&mut visit.tracks[0], 0..50);
    });
    assert_eq!((report.held, report.counts.refused, report.counts.unserved), (0, 1, 1));
}

#[test]
fn a_refusal_excuses_only_the_waits_of_one_who_was_never_let_in() {
    let refused_at = |place: usize| {
        report(&[], |visit| {
            visit.refusals_ns.push(9_050 * MS + place as u64 * 100 * MS);
            for (late, arrival) in (0..40).zip(&mut visit.tracks[0].arrivals[place..]) {
                (arrival.wait_us, arrival.fresh) = (4_200_000 - late * 100_000, false);
            }
        })
    };
    let figures =
        |report: Report| (report.held, report.counts.refused, report.wait_ms.max.map(|ms| ms as u64 / 100));
    assert_eq!(figures(refused_at(0)), (0, 1, Some(0)));
    assert_eq!(figures(refused_at(30)), (0, 1, Some(42)));
}

#[test]
fn only_a_fault_on_its_own_relay_excuses_a_wait() {
    let displaced = report(&hit(0), |visit| fail_over(visit, true));
    assert_eq!((displaced.held, displaced.faults[0].left), (1, 1));
    assert_eq!(displaced.wait_ms.max.map(f64::round), Some(100.0), "it had caught up at the wait of 200 ms");
    assert_eq!(displaced.failover_wait_ms.unwrap().max.map(|ms| ms as u64), Some(1000));

    let undisturbed = report(&hit(2), |visit| fail_over(visit, true));
    assert_eq!((undisturbed.held, undisturbed.faults[0].displaced), (0, 0));
}

#[test]
fn time_without_service_ends_at_a_sound_relay() {
    let longest_ms = |hits: &[Hit]| {
        let report = report(hits, |visit| fail_over(visit, true));
        report.without_service_ms.max.map(|ms| ms as u64)
    };
    assert_eq!(longest_ms(&hit(0)), Some(300), "it moved after 500 ms, and two results of five were service");
    let never_served = report(&[hit(0), hit(1)].concat(), |visit| fail_over(visit, false));
    assert_eq!(never_served.without_service_ms.max.map(|ms| ms as u64 / 100), Some(50));
    assert_eq!(longest_ms(&hit(1)), None);
}

#[test]
fn a_subscriber_who_never_catches_up_is_not_held() {
    assert_eq!(report(&hit(0), |visit| fail_over(visit, false)).held, 0);
}

#[test]
fn the_report_says_what_happened_to_one_who_is_not_held() {
    let [story] = &report(&hit(0), |visit| fail_over(visit, false)).not_held[..] else { panic!() };
    let expected =
        "behind, group 0, from -1.0 to 10.0 s; relays [0 at -1.0, 1 at 5.5]; refusals []; waits [1000, ";
    assert!(story.starts_with(expected), "{story}");
    assert_eq!(report(&hit(0), |visit| fail_over(visit, true)).not_held, [""; 0]);
}

#[test]
fn a_fault_that_hits_everyone_puts_off_catching_up_only_until_its_own_end() {
    let held_beside = |scope, span_ns| {
        let hits = [&hit(0)[..], &[Hit { fault: 0, scope, span_ns }]].concat();
        report(&hits, |visit| fail_over(visit, false)).held
    };
    // It moves at 15.5 s, has until 17.6 s to catch up, and is late until it leaves at 20 s.
    assert_eq!(held_beside(Scope::Line, 15 * SECOND..19 * SECOND), 1, "it moved in the middle of a cut");
    assert_eq!(
        held_beside(Scope::Line, 17 * SECOND..19 * SECOND),
        1,
        "the cut came before it could catch up"
    );
    assert_eq!(
        held_beside(Scope::Line, 18 * SECOND..19 * SECOND),
        0,
        "it should have caught up before the cut"
    );
    assert_eq!(
        held_beside(Scope::Line, 15 * SECOND..17 * SECOND),
        0,
        "it should have caught up after the cut"
    );
    assert_eq!(held_beside(Scope::Relay(1), 15 * SECOND..u64::MAX), 0, "a liar is no excuse");
}

#[test]
fn the_share_on_time_takes_in_faults_and_those_who_were_never_let_in() {
    let displaced = report(&hit(0), |visit| fail_over(visit, true));
    assert_eq!((displaced.held, displaced.on_time, displaced.late_seconds), (1, Some(0.92), 1));
    let refused = report(&[], |visit| {
        visit.refusals_ns.push(9 * SECOND);
        cut(&mut visit.tracks[0], 0..109);
    });
    assert_eq!((refused.on_time, refused.counts.untold, refused.counts.owed), (Some(0.0), 0, 0));
}

#[test]
fn a_query_that_comes_and_goes_is_judged_only_while_it_is_asked() {
    let with_results = |places: Range<usize>| {
        report(&[], |visit| {
            let mut track = Track { asked_ns: 13_950 * MS, until_ns: 16 * SECOND, ..visit.tracks[0].clone() };
            cut(&mut track, places.end..109);
            cut(&mut track, 0..places.start);
            visit.tracks.push(track);
            visit.refusals_ns.push(9 * SECOND);
        })
    };
    let whole = with_results(49..69);
    assert_eq!((whole.held, whole.counts.owed, whole.counts.checked), (1, 0, 129));
    assert_eq!((whole.added_query_ms.max, whole.first_result_ms.max), (Some(52.0), None));
    assert_eq!(with_results(49..67).counts.owed, 2);
}

#[test]
fn a_joiner_is_judged_without_the_wait_for_its_aligned_window() {
    let first_results = |aligning_ns| {
        let report = report(&[], |visit| {
            visit.joined_ns = 13_000 * MS;
            (visit.tracks[0].asked_ns, visit.tracks[0].aligning_ns) = (visit.joined_ns, aligning_ns);
            cut(&mut visit.tracks[0], 0..49);
        });
        [report.judged_first_result_ms, report.net_first_result_ms].map(|it| (it.max.unwrap() / 10.0).round())
    };
    assert_eq!(first_results(None), [100.0, 100.0]);
    assert_eq!(first_results(Some(700 * MS)), [100.0, 30.0]);
}

#[test]
fn a_wait_is_judged_without_its_round_trips_part_beyond_40_ms() {
    let judged = |lines| {
        let slow = |visit: &mut Visit| {
            visit.tracks[0].arrivals.iter_mut().for_each(|arrival| arrival.wait_us = 300_000)
        };
        let report = report_on(run(KILL_RELAY, lines), &[], slow);
        assert_eq!(report.wait_ms.max.map(f64::round), Some(300.0));
        (report.held, report.on_time, report.judged_wait_ms.max.map(f64::round))
    };
    assert_eq!(judged("round_trip = '150ms'"), (1, Some(1.0), Some(190.0)));
    assert_eq!(judged("round_trip = '40ms'"), (0, Some(0.0), Some(300.0)));
}

#[test]
fn a_cut_excuses_only_its_share() {
    let held = |share| {
        let run = run(&format!("do = 'cut', target = 'subscribers', share = {share}"), "");
        let hits = [Hit { fault: 0, scope: Scope::Share, span_ns: 15 * SECOND..16 * SECOND }];
        report_on(run, &hits, |visit| fail_over(visit, true)).held
    };
    assert_eq!([0.5, 0.01].map(held), [1, 0]);
}

#[test]
fn a_region_displaces_those_on_its_relays_and_the_others_are_counted_apart() {
    let figures = |relay| {
        let exchange = Hit { fault: 0, scope: Scope::Exchange, span_ns: 15 * SECOND..15 * SECOND };
        let run = run("do = 'kill', target = 'region'", "regions = 2");
        let report = report_on(run, &[hit(relay), [exchange]].concat(), |visit| fail_over(visit, true));
        (report.held, report.faults[0].displaced, report.faults[0].others_on_time)
    };
    assert_eq!([0, 2].map(figures), [(1, 1, None), (1, 0, Some(0.84))]);
}

#[test]
fn the_swarm_is_the_limit_only_if_late_results_waited_in_it() {
    let limited_by = |queued_us| {
        let late = Arrival { wait_us: 400_000, queued_us, ..Arrival::default() };
        report(&[], |visit| visit.tracks[0].arrivals[50..55].fill(late)).limited_by
    };
    assert_eq!([200_000, 5_000].map(limited_by), [vec![crate::bench::limits::Part::Swarm], vec![]]);
}

#[test]
fn the_wait_without_the_swarms_queue_is_reported_but_holds_nobody() {
    let late = Arrival { wait_us: 260_000, queued_us: 60_000, ..Arrival::default() };
    let report = report(&[], |visit| visit.tracks[0].arrivals[50..55].fill(late));
    assert_eq!((report.held, report.groups[0].unqueued_wait_ms.p99), (0, Some(200.0)));
    assert!(report.to_string().contains("group 0 waits 260 ms at p99, and 200 or more without"));
}

#[test]
fn only_an_unchanged_result_may_wait_and_only_for_the_end_of_its_stride() {
    let on_time = |is_unchanged, more_ms: u32| {
        let report = report(&[], |visit| {
            visit.tracks[0].stride = Some(5);
            for (arrival, place) in visit.tracks[0].arrivals.iter_mut().zip(0u32..) {
                let wait_ms = 100 * (place.next_multiple_of(5) - place) + more_ms;
                *arrival = Arrival { wait_us: 1000 * wait_ms, is_unchanged, ..*arrival };
            }
        });
        serde_json::to_value(report).unwrap()["on_time"].as_f64().unwrap()
    };
    assert!(on_time(true, 200) > 0.98 && on_time(true, 300) < 0.02 && on_time(false, 200) < 0.22);
}

#[test]
fn a_board_with_too_many_rows_for_one_batch_has_the_results_of_smaller_requests() {
    use tickproof_core::{Price, Qty, Seq, Side, Submission};
    let oracle = Oracle::new(&run("do = 'kill', target = 'leader'", "").feed.feed);
    let names = Vec::from_iter((0..1100).map(|number| format!("S{number}")));
    oracle.record((0..).zip(&names).map(|(number, symbol)| {
        let (price, qty, reference) = (Price(1), Qty(number + 1), Default::default());
        (Seq(number + 1), number * 100 * MS, Submission { symbol, price, qty, side: Side::Buy, reference })
    }));
    let (query, epochs) =
        ("SELECT symbol, volume FROM trades GROUP BY symbol WINDOW 1s", Vec::from_iter((0..1100).map(Epoch)));
    let apart = Vec::from_iter(epochs.chunks(100).flat_map(|epochs| oracle.expected(query, epochs).unwrap()));
    assert!(apart.len() == 1100 && apart[1000] != apart[1001]);
    assert_eq!(oracle.expected(query, &epochs).unwrap(), apart);
}
