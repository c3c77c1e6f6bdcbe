use rustix::process::Signal;

use crate::support::tickproof;

#[test]
#[ignore = "long"]
fn it_shows_both_queries_a_lie_and_failovers_and_cleans_up() {
    let dir = tempfile::tempdir().unwrap();
    let mut demo = tickproof(dir.path(), &["demo", "--seconds", "600"]);
    for part in ["COPPER", "vwap", "lie caught", "failover", "new leader"] {
        demo.wait_for_line(part, |line| line.contains(part));
    }
    assert_ne!(dir.path().read_dir().unwrap().count(), 0);
    demo.signal(Signal::INT);
    let shown = demo.succeeds().stdout();
    assert!(shown.contains("0 skipped or repeated") && !shown.contains('\u{1b}'));
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
}

#[test]
fn it_ends_by_itself() {
    let dir = tempfile::tempdir().unwrap();
    tickproof(dir.path(), &["demo", "--seconds", "1"]).succeeds();
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
}
