//! A real web server in front of ours.

use std::fs;
use std::net::TcpStream;
use std::process::Command;

use tickproof_lab::cluster::Ports;

use super::{Network, Run, skip, wait_until};

/// Starts nginx as this page of the manual sets it up, before these servers, and gives its address.
pub fn nginx(network: &Network, page: &str, servers: &[&str]) -> Option<((Run, Ports), String)> {
    Command::new("nginx").arg("-v").output().inspect_err(|_| skip("it needs nginx")).ok()?;
    let mut ports = Ports::new(None);
    let front = ports.take().unwrap();
    let manual = fs::read_to_string(format!("{}/../../docs/{page}", env!("CARGO_MANIFEST_DIR"))).unwrap();
    let location = manual.split_once("```nginx").unwrap().1.split_once("```").unwrap().0;
    let location = location.replace("127.0.0.1:7100", "servers").replace("127.0.0.1:7200", "servers");
    let folders =
        ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(|kind| format!("{kind}_temp_path .;"));
    let settings = format!(
        "daemon off; master_process off; pid nginx.pid; events {{}}
        http {{ access_log off; {} proxy_read_timeout 33s; upstream servers {{ server {}; }}
        server {{ listen {front}; {location} }} }}",
        folders.concat(),
        servers.join("; server ")
    );
    fs::write(network.dir().join("nginx.conf"), settings).unwrap();
    let run =
        Run::start(Command::new("nginx").args(["-e", "stderr", "-c", "nginx.conf", "-p"]).arg(network.dir()));
    wait_until("nginx listens", || TcpStream::connect(&front).is_ok());
    Some(((run, ports), front))
}
