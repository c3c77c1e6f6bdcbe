//! The extensions of the feed's messages. [`Extensions`] has the rules for their tags.
//!
//! Any frame may have some, unless it ends in bulk. A node of 0.5.0 hangs up on them, so a server sends one only in answer to
//! an extension of the caller's [`Hello`](super::Hello). To give another message its first, declare a struct here and list it
//! as that message's last field.

use bytes::Bytes;
use tickproof_core::codec::{Malformed, Reader};
use tickproof_protocol::{Extensions, Layout, extensions};

use super::codec::{Field, field};

extensions! {
    /// What may follow a [`Hello`](super::Hello).
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct HelloExtensions in AsField {
        /// The caller knows that the feed is closed, and serves nobody without a token or credentials.
        1 checks_tokens: bool,
    }
}

extensions! {
    /// Those of a message that has none in this release.
    pub(super) struct NoExtensions in AsField {}
}

macro_rules! last_fields {
    ($($type:path),+) => { $(field!($type, |value, out| Extensions::put(value, out), |reader, _| {
        Extensions::read(reader.take(reader.rest().len())?)
    });)+ };
}

last_fields!(HelloExtensions, NoExtensions);

/// Lays out any [`Field`].
struct AsField;

impl<T: Field> Layout<T> for AsField {
    fn put(value: &T, out: &mut Vec<u8>) {
        value.put(out);
    }

    fn read(bytes: &[u8]) -> Result<T, Malformed> {
        let bytes = Bytes::copy_from_slice(bytes);
        let reader = &mut Reader::new(&bytes);
        let value = T::read(reader, &bytes)?;
        reader.finish().map(|()| value)
    }
}
