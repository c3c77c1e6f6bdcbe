//! No output, error or log shows a secret.

use std::fs;

use tickproof_client::{Client, choose_relays};
use tickproof_lab::cluster::Node;

use crate::support::{Network, Run, command, tickproof};

const COUNT: &str = "SELECT count FROM trades WINDOW 1s";
const TOKEN: &str = "s3cret";

fn said(mut run: Run) -> String {
    run.exit_code();
    run.stdout() + &run.stderr()
}

#[tokio::test]
async fn a_url_is_shown_as_its_scheme_host_and_port() {
    let network = Network::start(1);
    let relay = network.relay(0);
    let (live, dead) = (format!("ws://{relay}/{TOKEN}?key={TOKEN}"), format!("wss://{relay}/?{TOKEN}"));
    let watch = |flags: &[&str]| {
        let args =
            [&["watch", "--log=trace", "--feed=feed.toml", "--count=1", "--json", COUNT], flags].concat();
        command(network.dir(), &args)
    };
    let mut text = said(Run::start(&mut watch(&["--relay", &dead, "--relay", &live])));
    assert!(
        text.contains(&format!(r#""relay":"ws://{relay}/…""#)) && text.contains("cannot reach"),
        "{text}"
    );
    let wrong =
        ["wss://me:S@host", "wss://me:S/S S@host", "https://host/?key=S", "me:S@host:1", "host:1/?key=S"];
    for address in wrong.map(|it| it.replace('S', TOKEN)) {
        text.extend(
            ["--relay", "--prefer"].map(|flag| said(Run::start(&mut watch(&[flag, &address])).ends_with(2))),
        );
    }
    // In the wrong place: as a number, a file and a query.
    text.extend(
        [&["--from", &live][..], &["--tls-ca", &live], &[&live]].map(|it| said(Run::start(&mut watch(it)))),
    );
    let mut proxied =
        command(network.dir(), &["query", "--log=trace", "--feed=feed.toml", "--timeout=1", COUNT]);
    proxied.env("https_proxy", format!("http://me:{TOKEN}@{relay}")).env("no_proxy", "none");
    text += &said(Run::start(&mut proxied));

    let options = choose_relays(&network.feed_file(), Some(&[live])).unwrap();
    text +=
        &format!("{options:?} {options:#?} {:?}", choose_relays(&network.feed_file(), Some(&[dead + " "])));
    let mut client = Client::direct(options);
    text += &format!("{:?}", (client.query(COUNT, drop).await.unwrap(), client.stats(), client.knowledge()));
    text += &network.log(Node::Relay(0));
    assert_eq!(Vec::from_iter(text.lines().filter(|line| line.contains(TOKEN))), [""; 0]);
}

/// Each file of keys, whole and damaged at each line that has key material, is given to each reader of files.
#[test]
#[ignore = "long"]
fn no_error_quotes_a_file_of_keys() {
    let network = Network::start(1);
    let dir = tempfile::tempdir().unwrap();
    let names = ["operator.toml", "publisher.toml", "exchange-0/node.toml", "relay-0.toml", "feed.toml"];
    let texts = names.map(|name| fs::read_to_string(network.dir().join(name)).expect(name));
    fs::write(dir.path().join("feed"), &texts[4]).and(fs::write(dir.path().join("to"), &texts[1])).unwrap();
    let own_readers = [
        "keys rotate --operator keys",
        "generate --to keys",
        "restore --config keys --from absent",
        "relay --feed feed --dir data --listen 127.0.0.1:0 --credentials keys",
    ];
    let other_readers = [
        "symbols --feed keys",
        "init --topology keys --dir new",
        "bench --subscribers 1 keys",
        "publish --to to keys",
        "verify --feed feed keys",
    ];
    let is_key = |piece: &&[u8]| piece.iter().all(u8::is_ascii_alphanumeric);
    let mut leaks = Vec::new();
    for (text, own_reader) in texts.iter().zip(own_readers) {
        let pieces = std::collections::HashSet::<_>::from_iter(text.as_bytes().windows(16).filter(is_key));
        let line =
            text.lines().find(|line| line.contains("key = ") || line.starts_with("secret = ")).unwrap();
        let (name, value) = line.split_once(" = ").unwrap();
        let damaged = [
            text.clone(),
            text.replacen(line, &format!("{name} = {}", &value[1..]), 1),
            text.replacen(line, &format!("{} = 1\n{line}", value.trim_matches('"')), 1),
            text.replace("\"\"\"\n-----BEGIN PRIVATE KEY-----", "\"\""),
            String::from_iter(["id", "version", "key_serial"].map(|name| format!("{name} = {value}\n"))),
        ];
        for keys in std::collections::BTreeSet::from(damaged) {
            fs::write(dir.path().join("keys"), &keys).unwrap();
            for reader in own_readers
                .iter()
                .chain(&other_readers)
                .filter(|it| **it != own_reader || !keys.contains(line) || keys.len() < text.len())
            {
                let text = said(tickproof(dir.path(), &Vec::from_iter(reader.split(' '))));
                assert!(text.contains("error") && !text.contains("Usage"), "{reader}: {text}");
                leaks.extend(text.as_bytes().windows(16).any(|it| pieces.contains(it)).then_some(*reader));
            }
        }
    }
    assert_eq!(leaks, [""; 0]);
}
