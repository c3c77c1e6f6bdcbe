//! A stream's state as an epoch's body carries it, so that whoever holds the rows also holds what they were counted as.

use ring::aead::{Aad, LessSafeKey, NONCE_LEN, Nonce};
use ring::hmac;
use serde::{Deserialize, Serialize};
use tickproof_core::Epoch;
use tickproof_publisher::protocol::Summary;

use super::places::Place;
use super::roll_call::{Began, MAX_BEGAN_BYTES};
use super::streams::Streams;
use crate::vault::{Secret, cipher};

/// More than a record takes: two names, a position, and two summaries of under 500 bytes each.
pub(crate) const MAX_RECORD_BYTES: usize = 2560;

/// A publisher's name, and that of one of its streams.
pub(crate) type Names = (String, String);

/// All that is needed to resume a stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record {
    pub(crate) publisher: String,
    pub(crate) stream: String,
    pub(crate) summary: Summary,
    pub(crate) place: Place,
}

impl Record {
    pub(crate) fn names(&self) -> Names {
        (self.publisher.clone(), self.stream.clone())
    }
}

impl Streams {
    /// Of a writer that has a stream.
    pub(super) fn record(&self, writer: u64) -> Record {
        let stream = &self.by_writer[&writer];
        Record {
            publisher: self.publisher_name(stream.publisher).into(),
            stream: stream.name.clone(),
            summary: self.summary(writer),
            place: self.place(writer).cloned().unwrap_or_default(),
        }
    }

    /// Has the bodies from `epoch` on hold records, unless earlier ones do.
    pub(crate) fn record_from(&mut self, epoch: Epoch) {
        self.recorded_from.get_or_insert(epoch);
    }

    pub(crate) fn is_recorded(&self) -> bool {
        self.recorded_from.is_some()
    }

    /// Keeps the record of a stream that has just changed in the open `epoch`. The stream itself may be gone by its end.
    pub(super) fn note_change(&mut self, writer: u64, epoch: Epoch) {
        if self.recorded_from.is_some_and(|first| first <= epoch) {
            let record = self.record(writer);
            self.changed.insert(record.names(), record);
        }
    }

    /// For how many records the open epoch needs room.
    pub(crate) fn changed_count(&self) -> usize {
        self.changed.len() + (self.repeated.len() * MAX_BEGAN_BYTES).div_ceil(MAX_RECORD_BYTES)
    }

    /// What it repeats, as it closes.
    pub(crate) fn take_repeated(&mut self) -> Vec<Began> {
        std::mem::take(&mut self.repeated)
    }

    /// The records of the streams that it has changed, likewise.
    pub(crate) fn take_changed(&mut self) -> Vec<Record> {
        std::mem::take(&mut self.changed).into_values().collect()
    }
}

/// Keeps records from the relays that carry them.
pub(crate) struct RecordsKey {
    cipher: LessSafeKey,
    nonces: hmac::Key,
}

impl RecordsKey {
    pub(crate) fn new(vault_key: &Secret) -> Self {
        let derive = |purpose| Secret::derive(&vault_key.0, purpose);
        Self {
            cipher: cipher(&derive("tickproof records of streams 1")),
            nonces: hmac::Key::new(hmac::HMAC_SHA256, &derive("tickproof records' nonces 1").0),
        }
    }

    /// Gives nothing for no records. Every member must build the same body, so the nonce comes from the records themselves.
    pub(crate) fn encrypt(&self, records: &[Record], repeated: &[Began]) -> Vec<u8> {
        let encoded = match (records, repeated) {
            ([], []) => return Vec::new(),
            (_, []) => postcard::to_stdvec(records),
            both => postcard::to_stdvec(&both),
        };
        let mut bytes = encoded.expect("a vector takes any length");
        let nonce = *hmac::sign(&self.nonces, &bytes).as_ref().first_chunk().expect("a tag is longer");
        self.cipher
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut bytes)
            .expect("a body is within the cipher's limit");
        [&nonce[..], &bytes].concat()
    }

    pub(crate) fn decrypt(&self, encrypted: &[u8]) -> Option<(Vec<Record>, Vec<Began>)> {
        let (nonce, rest) = encrypted.split_first_chunk::<NONCE_LEN>()?;
        let mut bytes = rest.to_vec();
        let plain = self.cipher.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::empty(), &mut bytes);
        let (records, rest) = postcard::take_from_bytes(plain.ok()?).ok()?;
        Some((records, if rest.is_empty() { Vec::new() } else { postcard::from_bytes(rest).ok()? }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_are_encrypted_alike_by_every_member_and_show_nothing_without_the_key() {
        let (vault_key, records) =
            (Secret::random(), [Record { stream: "monday".into(), ..Record::default() }]);
        let encrypted = RecordsKey::new(&vault_key).encrypt(&records, &[]);
        assert_eq!(RecordsKey::new(&vault_key).encrypt(&records, &[]), encrypted);
        assert_eq!(RecordsKey::new(&vault_key).decrypt(&encrypted).unwrap(), (records.into(), Vec::new()));
        assert_eq!(RecordsKey::new(&Secret::random()).decrypt(&encrypted), None);
        assert!(!encrypted.windows(6).any(|bytes| bytes == b"monday"));
    }
}
