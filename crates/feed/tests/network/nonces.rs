//! Time proofs, through relays that may lose or spoil them.

use std::sync::mpsc;
use std::time::Duration;

use tickproof_core::{Digest, Epoch, Keyring, Nonce};
use tickproof_feed::Proofs;

use crate::rig::{Exchange, Fault, Proxy, Relay, eventually};

struct Asked {
    nonces: Vec<Nonce>,
    earliest: Epoch,
    answer: mpsc::Receiver<Proofs>,
}

fn ask(relay: &Relay, exchange: &Exchange, count: usize) -> Asked {
    let nonces: Vec<Nonce> = (0..count).map(|_| Digest(rand::random())).collect();
    let (earliest, (done, answer)) = (exchange.view().end(), mpsc::channel());
    relay.follower.prove(nonces.clone(), move |proofs| _ = done.send(proofs)).unwrap();
    Asked { nonces, earliest, answer }
}

impl Asked {
    fn verifies(self, exchange: &Exchange) {
        let proofs = self.answer.recv_timeout(Duration::from_secs(60)).unwrap();
        let mut keyring = Keyring::new(exchange.file.feed, 0).sharing(Default::default());
        keyring.admit(proofs.delegation()).unwrap();
        for (index, nonce) in self.nonces.iter().enumerate() {
            assert_eq!(proofs.get(index).verify(&mut keyring, *nonce).unwrap().epoch(), proofs.epoch());
        }
        assert!(proofs.epoch() >= self.earliest);
    }
}

#[test]
fn many_nonces_on_two_hops_become_few_roots_and_each_gets_its_own_proof() {
    let exchange = Exchange::small(1);
    let first = Relay::of(&exchange, &[]);
    let second = Relay::of(&exchange, &[&first.address]);
    let asked: Vec<_> =
        (0..400).map(|index| ask([&first, &second][index % 2], &exchange, index % 50 + 1)).collect();
    asked.into_iter().for_each(|asked| asked.verifies(&exchange));
    assert!(exchange.total("nonce_roots_offered") < 100.0);
}

#[test]
fn nonces_survive_an_outage_that_loses_their_roots() {
    let exchange = Exchange::small(2);
    let relay = Relay::of(&exchange, &[]);
    relay.passes(&exchange, 1);
    exchange.lose_roots(true);
    let asked = ask(&relay, &exchange, 3);
    eventually("the root was offered again", || exchange.total("nonce_roots_reoffered") > 0.0);
    exchange.kill(0);
    exchange.lose_roots(false);
    asked.verifies(&exchange);
}

#[test]
fn nonces_go_round_a_parent_that_loses_or_spoils_their_proofs() {
    for fault in [Fault::LoseNonces, Fault::WrongTime] {
        let exchange = Exchange::small(2);
        let proxies: Vec<_> =
            exchange.file.upstreams.iter().map(|node| Proxy::new(node, Fault::None)).collect();
        let relay = Relay::of(&exchange, &[&proxies[0].address, &proxies[1].address]);
        // Whichever it follows, the first root takes a spoiled way.
        proxies.iter().for_each(|proxy| proxy.set(fault));
        let asked = ask(&relay, &exchange, 5);
        eventually("a proof was spoiled", || proxies.iter().any(|proxy| proxy.spoiled() > 0));
        proxies[usize::from(proxies[0].spoiled() > 0)].set(Fault::None);
        asked.verifies(&exchange);
    }
}
