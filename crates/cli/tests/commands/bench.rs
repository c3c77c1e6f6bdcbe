use crate::support::tickproof;

const WORKLOAD: &str = r#"
seed = 1
history = "10s"
duration = "5s"

[market]
rate = 2000
symbols = 30

[[subscribers]]
share = 0.5
query = "SELECT vwap FROM trades WHERE symbol = {symbol} WINDOW {pick 2s 8s} EVERY 1s"

[[subscribers]]
share = 0.5
query = "SELECT * FROM trades WHERE symbol = {symbol} AND price > {price -0.001 0.001} WINDOW 5s"

[[fault]]
at = "2s"
do = "kill"
target = "relay"
"#;

#[test]
fn a_workload_with_a_fault_is_run_checked_and_reported() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("small.toml"), WORKLOAD).unwrap();
    let args = ["bench", "small.toml", "--subscribers", "40", "--relays", "2", "--json"];
    let output = tickproof(dir.path(), &args).succeeds().stdout();
    let report: serde_json::Value = serde_json::from_str(output.lines().last().unwrap()).unwrap();
    for broken in ["wrong", "skipped", "repeated", "unmarked_stale", "lost", "signed_twice", "late_signed"] {
        assert_eq!(report[broken], 0, "{broken}");
    }
    assert!(report["results"].as_u64() > Some(0) && report["checked"] == report["results"], "{report}");
    assert!(report["failover_wait_ms"]["max"].is_number(), "{report}");
    assert_eq!((&report["subscribers"], report["groups"].as_array().unwrap().len()), (&40.into(), 2));
    assert_eq!(dir.path().read_dir().unwrap().count(), 1, "only the workload is left");
}
