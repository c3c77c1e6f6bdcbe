//! The extensions of a publisher's link. [`tickproof_protocol::Extensions`] has the rules for their tags.

use std::fmt;

use serde::de::{DeserializeOwned, Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tickproof_core::codec::Malformed;
use tickproof_protocol::{Extensions, Layout, extensions};

use crate::refusal::{Refusal, RefusalKind};
use crate::{Note, Position};

extensions! {
    /// What may follow a [`Greeting`](crate::protocol::Greeting).
    #[derive(Clone, Debug)]
    pub struct GreetingExtensions in Postcard {
        /// Says that a survey is to list only the streams that it names.
        1 only_named: (),
    }
}

extensions! {
    /// What may follow the rows of a [`Batch`](crate::protocol::Batch).
    #[derive(Clone, Debug)]
    pub struct BatchExtensions in Postcard {
        /// What the batch says of its source.
        2 note: Note,
    }
}

extensions! {
    /// What may follow an [`Update`](crate::protocol::Update). A publisher of 0.5.0 skips all of it, whatever the tags.
    #[derive(Clone, Debug)]
    pub struct UpdateExtensions in Postcard {
        /// After [`Reply::Refused`](crate::protocol::Reply::Refused), the kind of its reason.
        1 refusal: RefusalKind,
        /// After [`Reply::Opened`](crate::protocol::Reply::Opened), the stream's last position.
        3 position: Position,
        /// After [`Reply::Acks`](crate::protocol::Reply::Acks), the [number](Note::number) of a note that is acknowledged with all
        /// before it.
        5 safe_note: u64,
    }
}

impl UpdateExtensions {
    /// The refusal whose `reason` these follow.
    pub(crate) fn refusal_for(&self, reason: String) -> Refusal {
        Refusal { kind: self.refusal.unwrap_or(RefusalKind::Other), reason }
    }
}

/// Lays out any value that serde can.
struct Postcard;

impl<T: Serialize + DeserializeOwned> Layout<T> for Postcard {
    fn put(value: &T, out: &mut Vec<u8>) {
        postcard::to_io(value, out).expect("a vector takes any value");
    }

    fn read(bytes: &[u8]) -> Result<T, Malformed> {
        match postcard::take_from_bytes(bytes) {
            Ok((value, [])) => Ok(value),
            _ => Err(Malformed("an extension cannot be read")),
        }
    }
}

/// Writes a message's last field, for `#[serde(with)]`.
pub(crate) fn serialize<S: Serializer>(extensions: &impl Extensions, to: S) -> Result<S::Ok, S::Error> {
    let mut bytes = Vec::new();
    extensions.put(&mut bytes);
    // A tuple is written without its length.
    let mut tuple = to.serialize_tuple(bytes.len())?;
    bytes.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
    tuple.end()
}

/// Reads it.
pub(crate) fn deserialize<'de, D: Deserializer<'de>, E: Extensions>(from: D) -> Result<E, D::Error> {
    E::read(&Rest::deserialize(from)?.0).map_err(D::Error::custom)
}

/// The bytes from here to the end of a message.
#[derive(Default)]
pub(crate) struct Rest(pub(crate) Vec<u8>);

impl<'de> Deserialize<'de> for Rest {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(usize::MAX, Self::default())
    }
}

impl<'de> Visitor<'de> for Rest {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the rest of a message")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut bytes: A) -> Result<Self, A::Error> {
        // Reading a byte fails only at the end.
        while let Ok(Some(byte)) = bytes.next_element() {
            self.0.push(byte);
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use crate::TradeBatch;
    use crate::protocol::{Batch, Greeting, Refusal, RefusalKind, Reply, Update};

    fn bytes_of(message: &impl serde::Serialize) -> Vec<u8> {
        postcard::to_stdvec(message).unwrap()
    }

    #[test]
    fn a_request_is_read_only_if_its_extensions_are_whole_and_may_be_skipped() {
        let (greeting, rows) =
            (bytes_of(&Greeting::of_survey(Vec::new())), bytes_of(&TradeBatch::default().into_rows(1)));
        for (tail, is_read) in
            [(&[][..], true), (&[99, 1, 7], true), (&[98, 1, 7], false), (&[99, 2, 7], false)]
        {
            assert_eq!(postcard::from_bytes::<Greeting>(&[&greeting, tail].concat()).is_ok(), is_read);
            assert_eq!(postcard::from_bytes::<Batch>(&[&rows, tail].concat()).is_ok(), is_read);
        }
        assert!(
            (0..greeting.len()).all(|length| postcard::from_bytes::<Greeting>(&greeting[..length]).is_err())
        );
    }

    #[test]
    fn a_refusal_has_its_kind_after_the_fields_of_earlier_releases() {
        let kind_in =
            |bytes: &[u8]| postcard::from_bytes::<Update>(bytes).map(|update| update.extensions.refusal);
        let bytes = bytes_of(&Update::from(Refusal { kind: RefusalKind::AcksGone, reason: "no".into() }));
        assert_eq!(bytes, [4, 2, b'n', b'o', 0, 0, 0, 1, 1, 1]);
        assert_eq!(kind_in(&bytes), Ok(Some(RefusalKind::AcksGone)));
        assert_eq!(kind_in(&[&bytes[..9], &[99]].concat()), Ok(Some(RefusalKind::Other)));
        assert_eq!(kind_in(&bytes_of(&Reply::Refused("no".into()))), Ok(None));
        assert!(kind_in(&bytes[..9]).is_err() && kind_in(&bytes[..6]).is_err());
    }
}
