//! A revoked publisher stays revoked through a restore.

use std::sync::atomic::Ordering;

use tickproof_exchange::{NodeId, NodeStatus};
use tickproof_feed::{Revocation, Visit};
use tickproof_publisher::link::connect_tcp;
use tickproof_publisher::tls::{self, Caller, Identity};

use crate::cluster::{Cluster, eventually};
use crate::scene::{ALL, Scene};

#[test]
#[ignore = "long"]
fn a_revocation_outlasts_a_restore_and_a_restart_of_the_relay() {
    let mut scene = Scene::start(&[]);
    let (operator, runtime) = (scene.cluster.operator(), scene.cluster.runtime.clone());
    runtime.block_on(operator.revoke_publisher("first")).unwrap();
    scene.lose(&ALL);
    scene.restart_relay();
    scene.restore(&ALL);
    let [leader, _, _] = scene.cluster.roles();
    assert_eq!(scene.cluster.status(leader).publishers, [""; 0]);
    scene.cluster.finish(5);
}

#[test]
#[ignore = "long"]
fn so_does_one_that_the_command_of_the_release_before_has_made() {
    let mut scene = Scene::start(&[]);
    let [leader, _, _] = scene.cluster.roles();
    revoke_as_the_release_before(&scene.cluster, leader, "first");
    assert_eq!(scene.cluster.status(leader).publishers, [""; 0]);
    scene.lose(&ALL);
    scene.restore(&ALL);
    let [leader, _, _] = scene.cluster.roles();
    assert!(scene.cluster.status(leader).publishers.is_empty(), "it may publish again");
}

#[test]
#[ignore = "long"]
fn so_does_one_after_thousands_of_publishers() {
    let mut scene = Scene::start(&[]);
    let (operator, runtime) = (scene.cluster.operator(), scene.cluster.runtime.clone());
    let (feed, root) = (scene.cluster.feed_file().feed, operator.root_key());
    let names = Vec::from_iter((0..7500).map(|name| Revocation::sign(&feed, &root, 1 << 63 | name)));
    for id in ALL {
        let address = scene.cluster.node_file(id).addresses.feed;
        let offer =
            async |names: &[_]| Visit::start(&feed, &address).await?.swap_revocations(names.to_vec()).await;
        names
            .chunks(2500)
            .for_each(|names| _ = eventually("it takes them", || runtime.block_on(offer(names)).ok()));
    }
    runtime.block_on(operator.revoke_publisher("first")).unwrap();
    scene.lose(&ALL);
    scene.restore(&ALL);
    let [leader, _, _] = scene.cluster.roles();
    assert!(scene.cluster.status(leader).publishers.is_empty(), "it may publish again");
}

/// That command sends the bare name, and signs nothing.
fn revoke_as_the_release_before(cluster: &Cluster, leader: NodeId, name: &str) {
    const REVOKE_PUBLISHER: u8 = 2;
    let file = std::fs::read_to_string(cluster.dir.path().join("operator.toml")).unwrap();
    let authority = &file.parse::<toml::Table>().unwrap()["authority"];
    let [certificate, key] = ["certificate", "key"].map(|part| authority[part].as_str().unwrap());
    let mut issuer = rcgen::CertificateParams::default();
    issuer.distinguished_name.push(rcgen::DnType::CommonName, "tickproof exchange authority");
    let issuer = rcgen::Issuer::new(issuer, rcgen::KeyPair::from_pem(key).unwrap());
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap();
    let own = rcgen::CertificateParams::new([Identity::Operator.certificate_name()]).unwrap();
    let credentials = tls::Credentials {
        authority: certificate.into(),
        certificate: own.signed_by(&key, &issuer).unwrap().pem(),
        key: key.serialize_pem(),
    };
    cluster.runtime.block_on(async {
        let socket = connect_tcp(&cluster.machines[&leader].address).await.unwrap();
        let mut link =
            Caller::new(&credentials, Identity::Operator).unwrap().call(socket, None).await.unwrap();
        link.outgoing.send(&(REVOKE_PUBLISHER, name)).await.unwrap();
        link.incoming.receive::<Result<NodeStatus, String>>().await.unwrap().unwrap();
    });
}

#[test]
#[ignore = "long"]
fn so_does_one_that_neither_a_relay_nor_the_operators_file_remembers() {
    let mut scene = Scene::start(&[]);
    scene.relay.is_silent.store(true, Ordering::SeqCst);
    let runtime = scene.cluster.runtime.clone();
    let path = scene.cluster.dir.path().join("operator.toml");
    let as_old_as_the_backup = std::fs::read(&path).unwrap();
    runtime.block_on(scene.cluster.operator().revoke_publisher("first")).unwrap();
    std::fs::write(&path, as_old_as_the_backup).unwrap();
    scene.lose(&ALL);
    scene.relay.is_silent.store(false, Ordering::SeqCst);
    scene.restore(&ALL);
    let [leader, _, _] = scene.cluster.roles();
    assert!(scene.cluster.status(leader).publishers.is_empty(), "it may publish again");
}
