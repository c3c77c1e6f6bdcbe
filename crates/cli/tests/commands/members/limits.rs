//! A node whose process may open few files, or cannot write its log.

use std::net::TcpStream;

use tickproof_exchange::Operator;
use tickproof_publisher::PublisherFile;
use tickproof_publisher::link::connect_tcp;
use tickproof_publisher::tls::{Caller, Identity};

use super::goes_on;
use crate::support::{Network, Scene};

#[test]
#[ignore = "long"]
fn more_callers_than_a_node_may_open_files_do_not_stop_it() {
    let network = Network::with_topology(
        |spec| {
            (spec.exchange, spec.relays, spec.epoch_ms) = (1, 1, 20);
            spec.exchange_launchers =
                vec![["sh", "-c", "ulimit -n 256 && exec \"$@\"", "sh"].map(Into::into).into()];
        },
        |_| {},
    );
    let mut scene = Scene::start(network.dir(), || network.watch(&[0], &[]));
    scene.wait_until_live();
    let (runtime, file) = (tokio::runtime::Runtime::new().unwrap(), network.dir().join("publisher.toml"));
    let (file, operator) =
        (PublisherFile::load(&file).unwrap(), Operator::load(network.dir().join("operator.toml")).unwrap());
    let status = || runtime.block_on(operator.status()).remove(0).1.unwrap();
    let member = status().members.remove(&0).unwrap();

    // Each kind alone stays for seconds, in which pages end and files are opened.
    let caller = Caller::new(&file.tls, Identity::Publisher(file.id)).unwrap();
    let call = async || caller.call(connect_tcp(&member.address).await.ok()?, None).await.ok();
    let _publishers = Vec::from_iter((0..100).map(|_| runtime.block_on(call())));
    let _strangers =
        [&member.address, &member.feed].map(|to| Vec::from_iter((0..120).map(|_| TcpStream::connect(to))));
    let epoch = status().next_epoch;
    crate::support::wait_until("pages end", || status().next_epoch > epoch + 100);
    goes_on(&mut scene);
    assert!(network.exited().is_empty());
    scene.finish();
}

#[test]
fn servers_work_although_their_standard_error_is_stuck() {
    let pipes = tempfile::tempdir().unwrap();
    let script =
        r#"mkfifo "$0" && exec 2<>"$0"; dd if=/dev/zero of="$0" oflag=nonblock 2>/dev/null; exec "$@""#;
    let launcher =
        |name| ["sh", "-c", script, pipes.path().join(name).to_str().unwrap()].map(String::from).to_vec();
    let network = Network::with(|spec| {
        (spec.exchange, spec.relays) = (1, 1);
        (spec.exchange_launchers, spec.relay_launcher) = (vec![launcher("exchange")], launcher("relay"));
    });
    let mut scene = Scene::start(network.dir(), || network.watch(&[0], &[]));
    goes_on(&mut scene);
    scene.finish();
}
