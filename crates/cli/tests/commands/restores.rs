//! `restore` with real relays, as operators run them.

use std::io::{self, BufRead, BufReader, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, SystemTime};

use rustix::process::Signal;
use serde_json::Value;
use tickproof_disk::copy_folder;
use tickproof_lab::cluster::{Node, Ports};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;

use crate::support::{Ledger, MEMBERS, Network, PROGRAM, WITNESS, wait_until};

/// A web server that passes requests for `path` to `relay`, and whatever they are upgraded to. Returns its address.
fn web_server(relay: String, path: &'static str) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let serve = move |client: TcpStream| -> io::Result<()> {
        let mut request = BufReader::new(&client);
        if !request.fill_buf()?.starts_with(format!("GET {path} ").as_bytes()) {
            return (&client).write_all(b"HTTP/1.1 400 Bad Request\r\nConnection: close\r\n\r\n");
        }
        let relay = TcpStream::connect(&relay)?;
        thread::scope(|scope| {
            scope.spawn(|| (io::copy(&mut &relay, &mut &client), client.shutdown(Shutdown::Both)));
            io::copy(&mut request, &mut &relay).and(relay.shutdown(Shutdown::Write))
        })
    };
    thread::spawn(move || {
        for (client, serve) in listener.incoming().flatten().zip(std::iter::repeat(serve)) {
            thread::spawn(move || serve(client));
        }
    });
    address
}

#[test]
#[ignore = "long"]
fn a_restored_exchange_gets_heads_and_files_from_a_relay_behind_a_web_server() {
    let network = Network::brisk(1);
    restore_from_the_relay_listed_as(&network, &web_server(network.relay(0), "/"));
}

#[test]
#[ignore = "long"]
fn so_it_does_from_one_that_is_listed_with_a_path() {
    let network = Network::brisk(1);
    let server = web_server(network.relay(0), "/relays/7");
    restore_from_the_relay_listed_as(&network, &format!("ws://{server}/relays/7"));
}

#[test]
#[ignore = "long"]
fn so_it_does_from_one_that_only_tls_reaches() {
    let (network, runtime) = (Network::brisk(1), tokio::runtime::Runtime::new().unwrap());
    let own = rcgen::generate_simple_self_signed(["relay".into()]).unwrap();
    #[allow(deprecated, reason = "ring is the only provider that is built")]
    let config = ServerConfig::builder().with_no_client_auth();
    let config = config.with_single_cert(vec![own.cert.der().clone()], own.signing_key.into()).unwrap();
    let (tls, server) = (TlsAcceptor::from(Arc::new(config)), web_server(network.relay(0), "/"));
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let address = format!("tls://{}", listener.local_addr().unwrap());
    runtime.spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let (opening, server) = (tls.accept(client), tokio::net::TcpStream::connect(server.clone()));
            tokio::spawn(async {
                tokio::io::copy_bidirectional(&mut opening.await?, &mut server.await?).await
            });
        }
    });
    restore_from_the_relay_listed_as(&network, &address);
}

fn restore_from_the_relay_listed_as(network: &Network, address: &str) {
    network.operate(&["relays", "add", address]).succeeds();
    network.operate(&["relays", "remove", &network.relay(0)]).succeeds();
    network.operate(&["backup", "--to", "backup"]).succeeds();
    let ledger = Ledger::new(network.dir(), 6000);
    ledger.publish(&["--rate", "2000", "trades.csv"]).succeeds();
    ledger.wait_for_end(&mut network.watch(&[0], &[]));
    network.restore_all_without_the_witness("backup");
    network.recover_at_a_loss();
    assert_eq!(trades_once_working(network), 6000);
    wait_until("every member has every file", || {
        network.report()["members"].as_array().unwrap().iter().all(|it| it["missing_files"] == 0)
    });
}

/// The trades that the members count, once none of them waits for anything.
fn trades_once_working(network: &Network) -> Value {
    wait_until("every member works", || {
        network.report()["members"].as_array().unwrap().iter().all(|member| member["problem"].is_null())
    });
    network.report()["members"][0]["trades"].clone()
}

#[test]
fn a_rotation_retires_old_keys_even_if_nobody_reads_its_output() {
    let network = Network::start(0);
    let (_, closed) = io::pipe().unwrap();
    let args = ["keys", "rotate", "--retire", "--operator", "operator.toml"];
    Command::new(PROGRAM).args(args).current_dir(network.dir()).stdout(closed).status().unwrap();
    let feed = std::fs::read_to_string(network.feed_path()).unwrap();
    assert!(feed.contains("lowest_serial = 2"), "{feed}");
}

#[test]
#[ignore = "long"]
fn a_witness_that_was_added_after_the_backup_is_awaited_although_the_others_lack_its_trades() {
    let (network, mut ports) =
        (Network::with(|spec| (spec.relays, spec.witnesses, spec.epoch_ms) = (1, 2, 20)), Ports::new(None));
    let address = ports.take().unwrap();
    network.operate(&["backup", "--to", "backup"]).succeeds();
    network.operate(&["relays", "issue", "--own", "--out", "added.toml", &address]).succeeds();
    let added = network.run(&[
        "relay",
        "--feed=feed.toml",
        "--dir=added",
        "--credentials=added.toml",
        "--listen",
        &address,
    ]);
    network.operate(&["witnesses", "add", &address]).succeeds();
    network.kill(Node::Witness(1)).unwrap();
    Ledger::new(network.dir(), 100).publish(&["trades.csv"]).succeeds();

    network.kill_together(&[&MEMBERS[..], &[Node::Relay(0)]].concat()).unwrap();
    added.signal(Signal::STOP);
    [Node::Relay(0), WITNESS].into_iter().for_each(|node| network.erase(node));
    network.restart(Node::Witness(1)).unwrap();
    for (member, node) in MEMBERS.into_iter().enumerate() {
        network.restore(member, "backup").succeeds();
        network.restart(node).unwrap();
    }
    let recover = network.operate(&["recover"]);
    let advice = format!("no answer from relay {address},");
    wait_until("the command names it", || recover.stderr().contains(&advice));
    wait_until("the members name it", || network.report()["members"].to_string().contains(&advice));
    added.signal(Signal::CONT);
    assert!(recover.succeeds().stdout().contains("has recovered 100 trades"));
    assert_eq!(trades_once_working(&network), 100);
}

#[test]
#[ignore = "long"]
fn copies_of_the_folders_that_are_put_back_by_hand_wait_for_the_witness_too() {
    put_back_copies(|_| {});
}

#[test]
#[ignore = "long"]
fn so_do_copies_from_the_release_before_that_have_kept_their_times() {
    put_back_copies(|raft| {
        std::fs::remove_file(raft.join("birth")).unwrap();
        let earlier = SystemTime::now() - Duration::from_secs(10);
        std::fs::File::open(raft.join("snapshot")).unwrap().set_modified(earlier).unwrap();
    });
}

/// `age` may change each `raft` folder that has been put back.
fn put_back_copies(age: impl Fn(&Path)) {
    let network = Network::brisk(1);
    let started = SystemTime::now();
    wait_until("every member has saved a snapshot", || {
        let snapshot =
            |member| std::fs::metadata(network.dir().join(format!("exchange-{member}/data/raft/snapshot")));
        (0..3).all(|member| snapshot(member).unwrap().modified().unwrap() > started)
    });
    let folders =
        |member: usize| ["data", "copy"].map(|name| network.dir().join(format!("exchange-{member}/{name}")));
    network.kill_together(&MEMBERS).unwrap();
    (0..3).map(folders).for_each(|[data, copy]| copy_folder(&data, &copy).unwrap());
    MEMBERS.into_iter().for_each(|node| network.restart(node).unwrap());
    let ledger = Ledger::new(network.dir(), 100);
    ledger.publish(&["trades.csv"]).succeeds();
    ledger.wait_for_end(&mut network.watch(&[0], &[]));

    network.kill_together(&MEMBERS).unwrap();
    network.kill(Node::Relay(0)).and_then(|()| network.pause(WITNESS)).unwrap();
    for ([data, copy], node) in (0..3).map(folders).zip(MEMBERS) {
        std::fs::remove_dir_all(&data).and_then(|()| copy_folder(&copy, &data)).unwrap();
        age(&data.join("raft"));
        network.restart(node).unwrap();
    }
    let recover = network.operate(&["recover"]);
    wait_until("the members name the witness", || {
        let members = network.report()["members"].clone();
        assert!(
            members.as_array().unwrap().iter().all(|member| !member["problem"].is_null()),
            "they sign again"
        );
        members.to_string().contains("no answer from relay")
    });
    network.resume(WITNESS).unwrap();
    assert!(recover.succeeds().stdout().contains("has recovered 100 trades"));
    assert_eq!(trades_once_working(&network), 100);
}
