//! The stored datagrams, which every version that speaks format 1 must write and read alike.

use serde::Deserialize;
use tickproof_core::Epoch;
use tickproof_core::wire::{DatagramTag, Ping, Repair, Ticket, Verdict, knock, read_knock};

#[derive(Debug, PartialEq, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
enum Message {
    Knock {
        #[serde(with = "hex")]
        ticket: Ticket,
    },
    Repair {
        #[serde(with = "hex")]
        ticket: Ticket,
        id: u32,
        known: Epoch,
    },
    Ping {
        #[serde(with = "hex")]
        tag: DatagramTag,
        joins: bool,
        needed: Option<Epoch>,
    },
    Verdict {
        #[serde(with = "hex")]
        tag: DatagramTag,
        verdict: String,
    },
}

#[derive(Deserialize)]
struct Case {
    #[serde(with = "hex")]
    datagram: Vec<u8>,
    /// `None` if the datagram must be ignored.
    message: Option<Message>,
}

const VERDICTS: [(Verdict, &str); 3] =
    [(Verdict::Yes, "yes"), (Verdict::No, "no"), (Verdict::Elsewhere, "elsewhere")];

/// Every reading that a decoder has of `datagram`, and how that is written.
fn readings(datagram: &[u8]) -> Vec<(Message, Vec<u8>)> {
    let knock = read_knock(datagram).map(|ticket| (Message::Knock { ticket }, knock(&ticket)));
    let repair = Repair::decode(datagram).map(|repair @ Repair { ticket, id, known }| {
        (Message::Repair { ticket, id, known }, repair.encode())
    });
    let ping = Ping::decode(datagram)
        .map(|ping @ Ping { tag, joins, needed }| (Message::Ping { tag, joins, needed }, ping.encode()));
    let verdict = Ping::read_answer(datagram).map(|(tag, verdict)| {
        let (_, name) = VERDICTS.into_iter().find(|(named, _)| *named == verdict).unwrap();
        let written = Ping { tag, joins: false, needed: None }.answer(verdict);
        (Message::Verdict { tag, verdict: name.into() }, written)
    });
    [knock, repair, ping, verdict].into_iter().flatten().collect()
}

#[test]
fn stored_datagrams_have_one_reading_or_none() {
    let text = include_str!("../../../../vectors/v1/datagrams.jsonl");
    assert!(text.lines().count() >= 10);
    for line in text.lines() {
        let Case { datagram, message } = serde_json::from_str(line).unwrap();
        assert_eq!(readings(&datagram), Vec::from_iter(message.map(|message| (message, datagram))), "{line}");
    }
}
