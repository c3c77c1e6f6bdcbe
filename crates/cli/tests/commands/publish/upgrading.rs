//! `publish` under a leader of the last version, which a mock stands in for.

use std::fs;

use rcgen::{CertificateParams, KeyPair};
use tickproof_publisher::Fingerprint;
use tickproof_publisher::protocol::{Ack, Evidence, Open, Reply, Rows, is_family};
use tickproof_publisher::tls::{ANY_NODE, Answerer, Credentials, Identity};
use tokio::net::TcpListener;

use crate::support::tickproof;

/// Opens any stream, acknowledges the first rows that come, and returns their stream's name.
async fn lead(listener: TcpListener, answerer: Answerer) -> String {
    loop {
        let (_, mut link) = answerer.answer(Box::new(listener.accept().await.unwrap().0)).await.unwrap();
        let open: Open = link.incoming.receive().await.unwrap();
        let fingerprint = Some(Fingerprint::default());
        let opened = Reply::Opened { next_row: 1, fingerprint, evidence: Evidence::default() };
        link.outgoing.send(&opened).await.unwrap();
        if let Ok(Rows { count, .. }) = link.incoming.receive().await {
            let ack = Ack { first_row: 1, count: count.into(), first_seq: 1, time_ns: 0, epoch: 0 };
            link.outgoing.send(&Reply::Acks(vec![ack])).await.unwrap();
            link.incoming.receive::<Rows>().await.ok();
            return open.stream;
        }
    }
}

/// That version's `--resume` would otherwise find no stream, and that leader would let it publish the file again.
#[test]
fn a_file_gets_the_name_that_the_leader_s_version_gives_it() {
    let (dir, runtime) = (tempfile::tempdir().unwrap(), tokio::runtime::Runtime::new().unwrap());
    let key = KeyPair::generate().unwrap();
    let names = CertificateParams::new([ANY_NODE.into(), Identity::Publisher(1).certificate_name()]);
    let (certificate, key) = (names.unwrap().self_signed(&key).unwrap().pem(), key.serialize_pem());
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let file = format!(
        "id = 1\nnodes = ['{}']\npatience_s = 20\n\
         [tls]\nauthority = {certificate:?}\ncertificate = {certificate:?}\nkey = {key:?}\n",
        listener.local_addr().unwrap()
    );
    fs::write(dir.path().join("publisher.toml"), file).unwrap();
    fs::write(dir.path().join("day.csv"), "symbol,price,qty\nTIN,1,1\n").unwrap();
    let answerer = Answerer::new(&Credentials { authority: certificate.clone(), certificate, key }).unwrap();
    let leader = runtime.spawn(lead(listener, answerer));
    tickproof(dir.path(), &["publish", "--to", "publisher.toml", "day.csv"]).succeeds();
    let name = runtime.block_on(leader).unwrap();
    assert!(is_family(&name), "{name}");
}
