//! Chains of certificates, and certificates that sign themselves.

use std::fs;
use std::process::Command;

use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};

use super::{COUNT, OwnRelay, watch};
use crate::support::{Network, PROGRAM, wait_until};

const FLAGS: [&str; 4] = ["--tls-cert", "chain.pem", "--tls-key", "key.pem"];

fn authority(name: &str, last_year: i32) -> CertificateParams {
    let mut wanted = CertificateParams::new(["127.0.0.1".into()]).unwrap();
    wanted.distinguished_name.push(DnType::CommonName, name);
    wanted.not_after = rcgen::date_time_ymd(last_year, 1, 1);
    wanted.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    wanted
}

fn issue(key: &KeyPair, name: &str, issuer: &str, last_year: i32) -> String {
    authority(name, last_year).signed_by(key, &Issuer::new(authority(issuer, 4000), key)).unwrap().pem()
}

#[test]
fn a_self_signed_authority_serves_those_who_trust_it_by_its_name_and_in_its_time() {
    let (network, key) = (Network::start(1), KeyPair::generate().unwrap());
    let write = |file, pem: String| fs::write(network.dir().join(file), pem).unwrap();
    let signed = |key, last_year| authority("own", last_year).self_signed(key).unwrap().pem();
    let other_key = KeyPair::generate().unwrap();
    write("key.pem", key.serialize_pem());
    write("chain.pem", signed(&key, 4000));
    write("other.pem", signed(&other_key, 4000));
    let relay = OwnRelay::start(&network, &FLAGS);
    let ask = |host, trusted| {
        let address = format!("tls://{}", relay.address.replace("127.0.0.1", host));
        watch(&network, &address, &["--tls-ca", trusted, "--count", "1", COUNT])
    };
    let refuses = |host, trusted, words| {
        let run = ask(host, trusted);
        wait_until(words, || run.stderr().contains(words));
    };
    ask("127.0.0.1", "chain.pem").succeeds();
    refuses("127.0.0.1", "other.pem", "certificate is not trusted");
    refuses("localhost", "chain.pem", "not valid for name");
    write("chain.pem", signed(&key, 2001));
    relay.wait_for_page("/readyz", "has expired");
    refuses("127.0.0.1", "chain.pem", "certificate expired");
}

#[test]
fn an_expired_intermediate_is_a_fault_if_every_subscriber_needs_it() {
    let (network, key) = (Network::start(1), KeyPair::generate().unwrap());
    let write = |file, pem: String| fs::write(network.dir().join(file), pem).unwrap();
    let issue = |name, issuer, last_year| issue(&key, name, issuer, last_year);
    let (own, lapsed) = (issue("own", "middle", 4000), issue("middle", "root", 2001));
    write("key.pem", key.serialize_pem());
    write(
        "chain.pem",
        own.clone() + &lapsed + &issue("middle", "root", 4000) + &issue("root", "old root", 2001),
    );
    // The system trusts the root itself, so nobody needs the old root's word for it.
    write("roots.pem", authority("root", 4000).self_signed(&key).unwrap().pem());
    let mut command = Command::new(PROGRAM);
    command.env("SSL_CERT_FILE", "roots.pem");
    let relay = OwnRelay::start_by(command, &network, "127.0.0.1", &FLAGS);
    relay.wait_for_log("needs attention: an intermediate certificate of its TLS chain has expired");
    write("chain.pem", own + &lapsed);
    relay.wait_for_page("/readyz", "an intermediate certificate of its TLS chain has expired");
    assert_eq!(relay.metric("certificate_end_seconds"), 978_307_200.0);
}

#[test]
fn an_expired_cross_signature_of_a_trusted_issuer_is_no_fault() {
    let (network, key) = (Network::start(1), KeyPair::generate().unwrap());
    let write = |file, pem: String| fs::write(network.dir().join(file), pem).unwrap();
    write("key.pem", key.serialize_pem());
    write("chain.pem", issue(&key, "own", "root", 2100) + &issue(&key, "root", "old root", 2001));
    write("roots.pem", authority("root", 4000).self_signed(&key).unwrap().pem());
    let mut command = Command::new(PROGRAM);
    command.env("SSL_CERT_FILE", "roots.pem");
    let relay = OwnRelay::start_by(command, &network, "127.0.0.1", &FLAGS);
    relay.wait_for_log("needs attention: an intermediate certificate of its TLS chain has expired");
    assert_eq!(relay.metric("certificate_end_seconds"), 4_102_444_800.0);
    relay.wait_for_page("/readyz", "\r\nready");
}

#[test]
fn an_expired_certificate_above_the_issuers_is_a_fault() {
    let (network, key) = (Network::start(1), KeyPair::generate().unwrap());
    let write_chain = |last_year| {
        let chain = [("own", "lower", 4000), ("lower", "upper", 4000), ("upper", "root", last_year)];
        let chain = chain.map(|(name, issuer, last_year)| issue(&key, name, issuer, last_year));
        fs::write(network.dir().join("chain.pem"), chain.concat()).unwrap();
    };
    fs::write(network.dir().join("key.pem"), key.serialize_pem()).unwrap();
    write_chain(4000);
    let relay = OwnRelay::start(&network, &FLAGS);
    write_chain(2001);
    relay.wait_for_log("has expired");
    wait_until("it is not ready for that reason", || {
        let page = relay.page("/readyz");
        assert!(!page.contains("\r\nready"), "it counts the chain as valid");
        page.contains("has expired")
    });
}
