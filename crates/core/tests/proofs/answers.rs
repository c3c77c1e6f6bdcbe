//! What an application can do with a result, and what the window behind it keeps.

use tickproof_core::{Column, Content};

use crate::history::{EPOCHS, history, trades};
use crate::world::World;

#[test]
fn rows_name_their_columns_and_compare_and_print_by_their_values() {
    let world = World::new(&trades(&["0 A 1 1", "2 A 1 1"]), 3);
    let mut client = world.subscribe("SELECT symbol, count FROM trades GROUP BY symbol WINDOW 1s", 0);
    let contents = Vec::from_iter(client.follow(2).answers.iter().map(|answer| answer.content()));
    assert!(contents[0] == contents[1] && contents[1] != contents[2]);
    let Content::Rows(rows) = contents[2] else { panic!("no rows") };
    assert_eq!(rows.columns(), [Column::Symbol, Column::Count]);
    assert_eq!(format!("{rows:?}"), r#"[{Symbol: Symbol("A"), Count: Count(2)}]"#);
}

#[test]
fn a_window_keeps_one_entry_a_step_or_an_epoch_and_none_for_each_trade() {
    let world = World::new(&history(), EPOCHS);
    for query in
        ["SELECT * FROM trades WINDOW 10s", "SELECT high FROM trades WHERE qty > 1 WINDOW 10s EVERY 5s"]
    {
        let mut client = world.subscribe(query, 0);
        client.follow(EPOCHS - 1);
        let memory = allocation_counter::measure(|| drop(client.subscription.clone())).bytes_max;
        assert!(memory < 4000, "{memory} B: {query}");
    }
}
