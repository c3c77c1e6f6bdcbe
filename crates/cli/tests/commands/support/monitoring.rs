//! A server's metrics, and the alerts on them.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

/// The response with its head, or nothing if the server does not answer.
pub fn page(address: &str, path: &str) -> String {
    let mut page = String::new();
    _ = TcpStream::connect(address).and_then(|mut socket| {
        write!(socket, "GET {path} HTTP/1.1\r\nHost: node\r\n\r\n")?;
        socket.read_to_string(&mut page)
    });
    page
}

/// Checks that each metric on `page` has help of its own, and that the alerts for `server` pass their tests and name
/// only metrics on that page.
pub fn check_alerts(server: &str, page: &str) {
    let helps: Vec<_> =
        page.lines().filter_map(|line| line.strip_prefix("# HELP ")?.split_once(' ')).collect();
    assert_eq!(helps.len(), page.matches("# TYPE ").count());
    for (name, help) in &helps {
        assert!(help.len() > 10 && helps.iter().filter(|other| other.1 == *help).count() == 1, "{name}");
    }
    let path = format!("{}/../../deploy/prometheus/{server}-alerts", env!("CARGO_MANIFEST_DIR"));
    match Command::new("promtool").args(["test", "rules", &format!("{path}.test.yml")]).output() {
        Ok(checked) => assert!(checked.status.success(), "{checked:?}"),
        Err(_) => super::skip("the rules are checked by promtool"),
    }
    let alerts = std::fs::read_to_string(format!("{path}.yml")).unwrap();
    let words = alerts.split(|letter: char| !letter.is_ascii_lowercase() && letter != '_');
    for name in words.filter(|word| word.starts_with("tickproof_")).chain(["tickproof_build_info"]) {
        assert!(page.contains(&format!("\n{name} ")) || page.contains(&format!("\n{name}{{")), "{name}");
    }
}
