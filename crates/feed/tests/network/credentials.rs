//! Who counts as a listed relay.

use tempfile::TempDir;
use tickproof_core::{Digest, Feed, RootKey};
use tickproof_feed::wire::{self, Hello, Receipt, Refusal, Reply, Request};
use tickproof_feed::{
    CallError, Credentials, CredentialsError, Holder, Limits, offer_relays, show_credentials,
};
use tickproof_protocol::RelayList;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::rig::{Exchange, Fault, MEMBERS_SECRET, Market, Proxy, Relay, eventually, listener};

const LISTED: &str = "relay.example:7100";

fn exchange() -> Exchange {
    Exchange::new(1, Limits::EXCHANGE, Market::SMALL, vec![format!("tls://{LISTED}")])
}

/// Opens a link, and says whether it counts as a stranger's.
async fn link(feed: &Feed, address: &str, credentials: &Credentials) -> (bool, TcpStream) {
    welcomed(wire::connect(address, (feed.id, 1), true, Some(credentials)).await.unwrap()).await
}

async fn welcomed(mut socket: TcpStream) -> (bool, TcpStream) {
    let Ok(Reply::Welcome(welcome)) = wire::read_reply(&mut socket, 4096).await else { panic!("no welcome") };
    (welcome.stranger, socket)
}

/// Keeps a link alive until the server ends it.
async fn end_of(mut socket: TcpStream) -> CallError {
    loop {
        if let Err(error) = wire::read_reply(&mut socket, 4096).await {
            return error;
        }
        let _ = socket.write_all(&Request::Receipt(Receipt::default()).frame()).await;
    }
}

#[tokio::test]
async fn only_the_root_keys_latest_word_for_a_listed_address_or_the_operators_own_counts() {
    let exchange = exchange();
    let (feed, node) = (&exchange.file.feed, &exchange.file.upstreams[0]);
    let first = exchange.credentials(LISTED, Holder::Company, 1);
    for (credentials, stranger) in [
        (&Credentials::issue(feed, &RootKey::new(&[9; 32]), LISTED, Holder::Operator, 9), true),
        (
            &Credentials::issue(
                &Feed { id: Digest([1; 32]), ..*feed },
                &exchange.root,
                LISTED,
                Holder::Company,
                9,
            ),
            true,
        ),
        (&exchange.credentials("unlisted.example:7100", Holder::Company, 1), true),
        (&exchange.credentials("own.example:7100", Holder::Operator, 1), false),
        (&Credentials::of_member("another:1", &MEMBERS_SECRET), false),
        (&Credentials::of_member("another:1", &[5; 32]), true),
        (&first, false),
        (&exchange.credentials(LISTED, Holder::Company, 2), false),
        (&first, true),
    ] {
        assert_eq!(link(feed, node, credentials).await.0, stranger, "{credentials:?}");
    }
}

#[tokio::test]
async fn an_answer_counts_only_for_its_own_challenge_and_server() {
    let exchange = exchange();
    let (feed, node) = (&exchange.file.feed, &exchange.file.upstreams[0]);
    let credentials = exchange.credentials(LISTED, Holder::Company, 1);
    let go_between = Proxy::new(node, Fault::None);
    assert!(link(feed, &go_between.address, &credentials).await.0);
    for (stale, server, stranger) in
        [(true, [&**node; 2], true), (false, [node, "nat:1"], false), (false, ["alias:1", node], false)]
    {
        let mut socket = TcpStream::connect(node).await.unwrap();
        let hello = Request::Hello(Hello { certified: true, ..Hello::new(feed.id, 1, true) });
        socket.write_all(&[&wire::PREAMBLE[..], &hello.frame()].concat()).await.unwrap();
        let Ok(Reply::Challenge(challenge)) = wire::read_reply(&mut socket, 4096).await else {
            panic!("no challenge")
        };
        let answer =
            credentials.answer(&if stale { Digest([1; 32]) } else { challenge }, server.map(String::from));
        socket.write_all(&Request::Answer(Box::new(answer)).frame()).await.unwrap();
        assert_eq!(welcomed(socket).await.0, stranger);
    }
}

#[tokio::test]
async fn a_relay_has_one_link_and_loses_its_standing_with_its_place_on_the_list() {
    let exchange = exchange();
    let (feed, node) = (&exchange.file.feed, &exchange.file.upstreams[0]);
    let credentials = exchange.credentials(LISTED, Holder::Company, 1);
    let (older, newer) = (link(feed, node, &credentials).await.1, link(feed, node, &credentials).await.1);
    // Nothing is written, since that could reset the connection before the refusal is read.
    let mut older = older;
    let refusal = loop {
        if let Err(error) = wire::read_reply(&mut older, 4096).await {
            break error;
        }
    };
    assert!(matches!(refusal, CallError::Refused(Refusal::Replaced)), "{refusal}");
    offer_relays(feed, node, &RelayList::sign(feed, &exchange.root, 1, vec!["other:1".into()]))
        .await
        .unwrap();
    end_of(newer).await;
    assert!(link(feed, node, &credentials).await.0);
}

#[tokio::test]
async fn the_operators_relay_knows_the_companies_and_a_companys_knows_only_its_own() {
    let exchange = exchange();
    let rival = exchange.credentials(LISTED, Holder::Company, 1);
    for holder in [Holder::Operator, Holder::Company] {
        let (port, address) = listener();
        let own = exchange.credentials(&address, holder, 1);
        let _relay = Relay::start(&exchange.file, port, TempDir::new().unwrap(), |it| {
            it.credentials = Some(own.clone())
        });
        assert_eq!(link(&exchange.file.feed, &address, &rival).await.0, holder == Holder::Company);
        assert!(!link(&exchange.file.feed, &address, &own).await.0);
    }
}

#[test]
fn listed_relays_share_the_machines_evenly_and_need_no_slot() {
    let (ports, addresses): (Vec<_>, Vec<_>) = (0..6).map(|_| listener()).unzip();
    let exchange =
        Exchange::new(3, Limits { slots: 0, ..Limits::EXCHANGE }, Market::SMALL, addresses.clone());
    exchange.run(true);
    let start = |(port, address): (_, String)| {
        let credentials = Some(exchange.credentials(&address, Holder::Company, 1));
        Relay::start(&exchange.file, port, TempDir::new().unwrap(), |config| config.credentials = credentials)
    };
    let relays = Vec::from_iter(ports.into_iter().zip(addresses).map(start));
    relays.iter().for_each(|relay| relay.passes(&exchange, 2));
    eventually("each machine feeds two", || (0..3).all(|node| exchange.metric(node, "followers") == 2.0));
}

#[test]
fn a_file_of_credentials_is_secret_and_says_what_is_wrong_with_it() {
    let (exchange, dir) = (exchange(), TempDir::new().unwrap());
    let (feed, path) = (&exchange.file.feed, dir.path().join("relay-0.toml"));
    assert!(matches!(Credentials::load(&path, feed), Err(CredentialsError::Read(..))));
    let credentials = exchange.credentials(LISTED, Holder::Company, 1);
    credentials.save(&path).unwrap();
    assert!(credentials.save(&path).is_err() && Credentials::load(&path, feed).is_ok());
    assert_eq!(std::os::unix::fs::PermissionsExt::mode(&path.metadata().unwrap().permissions()) & 0o077, 0);
    let text = std::fs::read_to_string(&path).unwrap();
    let other_secret = format!("{}secret = \"{}\"", text.split("secret").next().unwrap(), "ab".repeat(32));
    for edited in [text.replace("company", "operator"), text.replace("7100", "7101"), other_secret] {
        std::fs::write(&path, edited).unwrap();
        assert!(matches!(Credentials::load(&path, feed), Err(CredentialsError::Foreign(_))));
    }
    std::fs::write(&path, exchange.file.to_string()).unwrap();
    assert!(matches!(Credentials::load(&path, feed), Err(CredentialsError::Format(_))));
}

#[tokio::test]
async fn replaced_credentials_stay_replaced_after_a_restart() {
    let exchange = exchange();
    let [old, new] = [1, 2].map(|issued_ms| exchange.credentials(LISTED, Holder::Company, issued_ms));
    let start = |dir| {
        let (port, address) = listener();
        let own = exchange.credentials(&address, Holder::Operator, 1);
        Relay::start(&exchange.file, port, dir, |config| config.credentials = Some(own))
    };
    let (feed, upstream) = (&exchange.file.feed, start(TempDir::new().unwrap()));
    show_credentials(feed, &upstream.address, &new).await.unwrap();
    assert!(link(feed, &upstream.address, &old).await.0);
    eventually("they are stored", || upstream.dir().join("issued.txt").exists());
    let upstream = start(upstream.stop());
    assert!(link(feed, &upstream.address, &old).await.0);
    assert!(!link(feed, &upstream.address, &new).await.0);
}
