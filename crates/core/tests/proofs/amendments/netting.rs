//! Cases in which netting could count a trade twice or not at all, with results worked out by hand.

use tickproof_core::evidence::Method;
use tickproof_core::{Answer, Content, Cursor, Epoch, Query, Seq};
use tickproof_forest::{Prover, Quiet, Room, Stream};
use tickproof_session::LastChange;

use super::{cells, steady, to};
use crate::history::trades;
use crate::world::{World, take_bundles, update};

const BAR: &str = "SELECT count, volume, open, high, low, close FROM amended_trades";
const BOARD: &str =
    "SELECT symbol, count, turnover, open, high, low, close FROM amended_trades GROUP BY symbol";

/// The results from the epoch `first` on, which are exact and the same live and late.
fn answers(world: &World, query: &str, first: u64) -> Vec<Answer> {
    let (mut live, mut late) = (world.subscribe(query, first), world.subscribe(query, first));
    live.follow(world.last()).assert_exact();
    assert!(late.catch_up(world.last()).answers == live.answers, "{query}");
    live.answers
}

fn results(world: &World, query: &str, first: u64) -> Vec<String> {
    answers(world, query, first).iter().map(cells).collect()
}

/// A long history with holes inside spans that a first window would otherwise hold whole.
fn holed() -> World {
    World::amended(&steady(700), 700, &[(320, Seq(100), to("99", "5")), (352, Seq(230), None)])
}

#[test]
fn every_piece_of_a_first_window_knows_the_holes_of_the_others() {
    let world = holed();
    for condition in ["", "WHERE side = 'buy'"] {
        let query = format!("{BAR} {condition} WINDOW 35s EVERY 5s");
        for cut in 31..380 {
            let mut client = world.subscribe(&query, 379);
            assert!(client.take_one(&world.views[379], Some(Epoch(cut))));
            client.fail_over();
            client.catch_up(world.last()).assert_exact();
        }
    }
}

#[test]
fn any_relay_knows_which_spans_the_holes_have_kept_a_subscriber_from_holding() {
    let world = holed();
    for what in [BAR, BOARD, &format!("{BAR} WHERE qty >= 1")] {
        let query = format!("{what} WINDOW 35s");
        let mut client = world.subscribe(&query, 379);
        (379..=world.last()).for_each(|head| client.catch_up(head).fail_over());
        client.assert_exact();
    }
}

#[test]
fn an_idle_lane_is_not_sent_as_unchanged_once_it_is_amended() {
    let world = World::amended(&trades(&["1 A 5 1", "2 A 9 1"]), 40, &[(32, Seq(2), None)]);
    let queries =
        ["trades", "amended_trades"].map(|it| format!("SELECT high FROM {it} WHERE symbol = 'A' WINDOW 9s"));
    // Enough of them for their steps to be shared.
    let mut crowd = Vec::from_iter((0..60).map(|at| [world.subscribe(&queries[at % 2], 20)]));
    for view in &world.views {
        view.share_steps();
        crowd.iter_mut().for_each(|client| _ = take_bundles(view, client, usize::MAX));
    }
    for ([client], after) in crowd.iter().zip(["9", "5"].into_iter().cycle()) {
        let told =
            Vec::from_iter(client.answers.iter().filter(|it| it.tells_of_amendments()).map(|it| it.epoch()));
        assert_eq!((told, cells(&client.answers[11])), (vec![Epoch(31)], after.to_owned()));
    }
}

#[test]
fn an_amendment_counts_once_though_two_logs_and_several_updates_show_it() {
    let lines = ["1 A 5 2", "1 A 6 3", "1 B 7 4", "40 A 8 5"];
    let amends = [(32, Seq(1), to("5", "20")), (32, Seq(1), to("5", "30")), (64, Seq(2), None)];
    let world = World::amended(&trades(&lines), 70, &amends);
    // The second has its first window from the symbols' logs, and the rest from the market's.
    for (rest, expected) in [
        ("", ["3 9", "3 37", "3 39"]),
        ("WHERE qty > 1 GROUP BY symbol", ["2 5; 1 4", "2 33; 1 4", "2 35; 1 4"]),
        ("GROUP BY symbol", ["2 5; 1 4", "2 33; 1 4", "2 35; 1 4"]),
    ] {
        for window in ["WINDOW 9s", "SINCE EACH 1h"] {
            let all =
                results(&world, &format!("SELECT count, volume FROM amended_trades {rest} {window}"), 0);
            assert_eq!([30, 31, 63].map(|epoch| &*all[epoch]), expected);
        }
    }
}

#[test]
fn a_correction_enters_a_filter_makes_a_group_and_takes_a_finer_scale() {
    let amends = [(32, Seq(1), to("100.000000001", "0.000000003")), (32, Seq(2), None)];
    let world = World::amended(&trades(&["1 A 5 1", "2 B 200 1"]), 33, &amends);
    let query = "SELECT symbol, high, volume FROM amended_trades WHERE price > 100 GROUP BY symbol WINDOW 9s";
    assert_eq!(
        results(&world, query, 30),
        ["B 200 1", "A 100.000000001 0.000000003", "A 100.000000001 0.000000003"]
    );
}

#[test]
fn the_bust_of_an_epoch_s_only_trade_moves_the_open_or_the_close() {
    let amends = [(32, Seq(1), None), (32, Seq(3), None), (64, Seq(2), None)];
    let world = World::amended(&trades(&["1 A 5 1", "2 A 6 1", "3 A 7 1"]), 64, &amends);
    for (what, expected) in [
        (BAR, ["3 3 5 7 5 7", "1 1 6 6 6 6", "0 0 null null null null"]),
        (BOARD, ["A 3 18 5 7 5 7", "A 1 6 6 6 6 6", ""]),
    ] {
        let all = results(&world, &format!("{what} WINDOW 9s"), 0);
        assert_eq!([30, 31, 63].map(|epoch| &*all[epoch]), expected);
    }
}

#[test]
fn a_notice_or_a_hole_may_lie_on_any_edge_of_a_window_or_a_step() {
    let amends = [(64, Seq(33), None), (64, Seq(64), to("1", "9")), (96, Seq(32), None), (96, Seq(65), None)];
    let world = World::amended(&steady(140), 140, &amends);
    for what in [BAR, BOARD, "SELECT * FROM amended_trades", "SELECT * FROM trades", "SELECT low FROM trades"]
    {
        for (window, step) in
            [1, 31, 32, 33, 64].into_iter().flat_map(|it| [1, 32, 33].map(|step| (it, step)))
        {
            for first in 29..=33 {
                answers(&world, &format!("{what} WINDOW {window}00ms EVERY {step}00ms"), first);
                answers(&world, &format!("{what} WINDOW {window}00ms EVERY {step}00ms"), first + 32);
            }
        }
    }
}

#[test]
fn a_board_s_turnover_stays_right_after_its_last_price_is_amended() {
    let world =
        World::amended(&trades(&["1 A 5 1", "2 A 900 1", "40 A 6 2", "70 A 7 1"]), 80, &[(32, Seq(2), None)]);
    for window in ["WINDOW 9s", "SINCE EACH 1h"] {
        let all = results(&world, &format!("{BOARD} {window}"), 0);
        assert_eq!(
            [31, 40, 70].map(|epoch| &*all[epoch]),
            ["A 1 5 5 5 5 5", "A 2 17 5 6 5 6", "A 3 24 5 7 5 7"]
        );
    }
}

#[test]
fn a_growing_board_stays_netted_when_a_relay_states_its_table_in_full() {
    let (world, query) = (holed(), format!("{BOARD} SINCE EACH 1h EVERY 500ms"));
    let mut client = world.subscribe(&query, 300);
    while client.subscription.due().0 < 400 {
        let cursor = Cursor { held: false, siblings: 0, ..client.subscription.cursor() };
        client.stream = Stream::new(client.stream.plan().clone(), cursor).unwrap();
        assert!(client.take_one(&world.views[400], None));
    }
    client.assert_exact();
    assert!(client.restarts == 2 && client.updates.iter().all(|(method, _)| *method == Method::Table));
}

#[test]
#[ignore = "long"]
fn a_board_that_comes_in_pieces_over_several_eras_is_netted() {
    let lines = (0..230).flat_map(|epoch| {
        let crowd =
            (0..17_000).filter(move |_| epoch % 64 == 10).map(move |n| format!("{epoch} X{} 1 2", n + epoch));
        [format!("{epoch} A {} 3", 1 + epoch % 11)].into_iter().chain(crowd)
    });
    let amends = [(96, Seq(3), to("50", "1")), (96, Seq(20), None), (192, Seq(40_000), to("3", "3"))];
    let world = World::amended(&trades(&Vec::from_iter(lines)), 230, &amends);
    for window in ["WINDOW 20s EVERY 1s", "SINCE EACH 1h EVERY 1s"] {
        let query = format!("{BOARD} {window}");
        let (mut client, room) =
            (world.subscribe(&query, 195), Room { frame_bytes: 700_000, piece_bytes: 1, ..Room::default() });
        loop {
            let mut frame = Vec::new();
            client.fail_over();
            if !Prover::with_room(room).advance(&world.views[229], &mut client.stream, 0, &mut frame).unwrap()
            {
                break;
            }
            client.offer(229, &update(&frame)).unwrap();
        }
        client.assert_exact();
        assert!(client.answers.len() >= 3 && client.updates.len() >= client.answers.len() + 2, "{query}");
    }
}

#[test]
fn on_change_neither_holds_back_nor_drops_a_result_that_tells_of_an_amendment() {
    let world = World::amended(&trades(&["1 A 5 1"]), 100, &[(96, Seq(1), None)]);
    for columns in ["*", "count"] {
        let query = format!("SELECT {columns} FROM trades WHERE symbol = 'A' WINDOW 1s ON CHANGE");
        let mut client = world.subscribe(&query, 92);
        client.catch_up(92);
        let holds = [94, 95].map(|head| Quiet::default().holds(&world.views[head], &mut client.stream));
        let (mut last, answers) = (LastChange::default(), &client.catch_up(99).answers);
        let changes = Vec::from_iter(answers.iter().filter(|it| last.is_new(it)).map(|it| it.epoch().0));
        assert_eq!((holds, changes), ([true, false], vec![92, 95]));
    }
}

#[test]
fn a_list_tells_of_a_trade_that_has_left_and_of_one_that_crosses_its_filter() {
    let amends = [(64, Seq(1), None), (64, Seq(2), to("1", "1")), (64, Seq(3), to("8", "1"))];
    let world = World::amended(&trades(&["1 A 5 1", "60 A 6 1", "61 A 2 1"]), 80, &amends);
    for table in ["trades", "amended_trades"] {
        let query = format!("SELECT * FROM {table} WHERE price > 4 WINDOW 1s");
        let mut client = world.subscribe(&query, 62);
        client.follow(79).assert_exact();
        let Content::Trades(change) = client.answers[1].content() else { panic!("it has rows") };
        let prices = change
            .amended
            .iter()
            .map(|it| [&it.was, &it.now].map(|it| it.as_ref().map(|it| it.price.0 / 1_000_000_000)));
        assert_eq!(
            (Vec::from_iter(prices), change.size),
            (vec![[Some(5), None], [Some(6), None], [None, Some(8)]], 1)
        );
    }
}

#[test]
fn what_cannot_be_netted_is_refused_with_the_reason() {
    let during = "DURING '2027-01-05T13:00:00Z' TO '2027-01-05T14:00:00Z'";
    for (query, advice) in [
        (
            format!("SELECT low FROM trades {during} AS OF '2027-01-05T15:00:00Z'"),
            "AS OF needs FROM amended_trades",
        ),
        (
            format!("SELECT low FROM amended_trades {during} AS OF '2027-01-05T13:59:59Z'"),
            "must not be before the end",
        ),
        (
            "SELECT low FROM amended_trades WINDOW 1s AS OF '2027-01-05T15:00:00Z'".to_owned(),
            "follows a fixed interval",
        ),
    ] {
        let error = query.parse::<Query>().unwrap_err();
        assert!(error.message.contains(advice), "{error}");
    }
}
