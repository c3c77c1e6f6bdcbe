//! Rules that prover and verifier share. A change to one keeps them in step, so only the format's own figures show it.

use tickproof_core::Epoch;
use tickproof_core::proof::pass::Pass;
use tickproof_core::proof::plan::{Plan, Scope};
use tickproof_core::proof::schedule::Schedule;
use tickproof_core::proof::totals::Depth::{Close, Turnover, Volume};

use crate::random::feed;

fn plan(columns: &str, rest: &str) -> Plan {
    Plan::new(&feed(), &format!("SELECT {columns} FROM trades {rest}").parse().unwrap()).unwrap()
}

#[test]
fn a_board_replays_the_changes_of_up_to_600_whole_steps() {
    for (window, keeps) in [(10, true), (6000, true), (6010, false), (5995, false)] {
        assert_eq!(Schedule { first: 50, window, step: 10, grows: false }.keeps_changes(), keeps, "{window}");
    }
}

#[test]
fn the_first_window_shapes_updates_until_the_horizon_has_passed_it() {
    let schedule = Schedule { first: 50, window: 20, step: 10, grows: false };
    assert_eq!([50, 70, 80].map(|edge| schedule.shaping_first(edge)), [50, 50, 0]);
}

#[test]
fn an_unfiltered_window_of_over_4096_steps_is_renewed_when_its_start_reaches_its_first_end() {
    for (rest, last) in [
        ("WINDOW 819200ms EVERY 200ms", None),
        ("WINDOW 819500ms EVERY 200ms", Some(50 + 8194)),
        ("WHERE qty > 1 WINDOW 1h", None),
    ] {
        let plan = plan("count", rest);
        assert_eq!(plan.renewal(&plan.schedule(Epoch(49))), last, "{rest}");
    }
}

#[test]
fn a_query_reads_only_the_totals_that_it_needs() {
    for (columns, depths) in [("count", [Volume; 2]), ("close", [Volume, Close]), ("vwap", [Turnover; 2])] {
        assert_eq!(plan(columns, "GROUP BY symbol WINDOW 1s").depths(), depths);
    }
    let rests = ["WHERE symbol = 'A' WINDOW 1s", "WHERE symbol IN ('A', 'B') WINDOW 1s"];
    assert_eq!(rests.map(|rest| plan("close", rest).uses_totals()), [true, false]);
}

#[test]
fn a_node_is_cut_only_by_a_window_that_starts_strictly_inside_it() {
    let plan = plan("count", "WHERE qty > 1 WINDOW 10s EVERY 6400ms");
    let pass = Pass::entering(&plan, plan.schedule(Epoch(99)), 0, 100);
    assert_eq!([32..64, 32..96, 64..96].map(|epochs| pass.cut_at(&epochs)), [None, Some(64), None]);
}

#[test]
fn a_node_without_a_filter_is_cut_half_its_length_early() {
    let plan = plan("count", "WINDOW 10s EVERY 19200ms");
    let pass = Pass::entering(&plan, plan.schedule(Epoch(99)), 0, 100);
    assert_eq!([160..224, 128..256].map(|epochs| pass.cut_at(&epochs)), [Some(160), Some(128)]);
}

#[test]
fn only_an_aggregate_whose_start_moves_inside_its_first_window_has_a_leaving_edge() {
    let leaves = |columns, (from, to)| {
        let plan = plan(columns, "WINDOW 5s EVERY 1s");
        Pass::leaving(&plan, plan.schedule(Epoch(99)), from, to).is_some()
    };
    let updates = [(100, 109), (100, 110), (130, 140), (140, 150), (150, 160)];
    assert_eq!(updates.map(|update| leaves("count", update)), [false, true, true, false, false]);
    assert!(!leaves("*", (100, 110)));
}

#[test]
fn a_list_of_four_opens_its_nodes_with_their_parents_and_holds_no_page() {
    let cuts = |rest: &str| {
        let plan = plan("count", &format!("WHERE symbol IN ('A', 'B', {rest} WINDOW 10s EVERY 17s"));
        let pass = Pass::entering(&plan, plan.schedule(Epoch(99)), 0, 100);
        [160..192, 160..224].map(|epochs| pass.cut_at(&epochs).unwrap())
    };
    assert_eq!(["'C')", "'C', 'D')", "'C', 'D') AND qty > 1"].map(cuts), [[154, 138], [0, 170], [170, 170]]);
}

#[test]
fn only_a_long_first_window_of_an_aggregate_with_two_bounds_goes_by_every_lane() {
    let regular = &["".into()];
    for (columns, rest, first) in [
        ("count", "price > 1 AND qty > 1 WINDOW 25600ms", Scope::Every(regular)),
        ("count", "price > 1 AND qty > 1 WINDOW 25500ms", Scope::Market(regular)),
        ("count", "price > 1 WINDOW 1m", Scope::Market(regular)),
        ("count", "qty > 1 WINDOW 1m", Scope::Market(regular)),
        ("*", "price > 1 AND qty > 1 WINDOW 1m", Scope::Market(regular)),
    ] {
        let plan = plan(columns, &format!("WHERE {rest}"));
        assert_eq!([plan.scope(true), plan.scope(false)], [first, Scope::Market(regular)], "{rest}");
        let pass = Pass::entering(&plan, plan.schedule(Epoch(999)), 900, 1000);
        assert_eq!(pass.keeps_lanes(), first == Scope::Market(regular), "{rest}");
    }
}
