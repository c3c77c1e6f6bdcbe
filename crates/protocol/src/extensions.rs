//! How a message of any link grows without a new version.
//!
//! Extensions follow a message's fixed fields. Each is a tag, a length and a value, and the tags rise. A message that has
//! none gains no byte. A reader skips an **odd** tag that it does not know. An unknown **even** tag is an error, so an
//! extension that changes what its message means takes an even one. So is a value that cannot be read, under either.
//!
//! [`extensions!`](crate::extensions!) declares the extensions of one message.

use tickproof_core::codec::{Encoded, Malformed, Put, Reader};

/// The oldest release whose subscribers, relays and publishers are served.
pub const OLDEST_RELEASE: &str = "0.5.0";
/// The release of this program.
pub const THIS_RELEASE: &str = env!("CARGO_PKG_VERSION");

/// The error for an unknown even tag. The sender is of a later release.
pub const UNKNOWN_EXTENSION: Malformed = Malformed("it needs an extension of a later release");

/// The extensions that one kind of message may have. The default has none.
pub trait Extensions: Default {
    /// Appends those that are present.
    fn put(&self, out: &mut Vec<u8>);

    /// Reads `value` into the field that has this tag, and says whether there is one.
    fn set(&mut self, tag: u32, value: &[u8]) -> Result<bool, Malformed>;

    /// Reads all that follows a message's fixed fields. Zeros may end that, as padding.
    #[inline]
    fn read(rest: &[u8]) -> Result<Self, Malformed> {
        let (mut extensions, mut reader, mut last) = (Self::default(), Reader::new(rest), 0);
        while reader.rest().iter().any(|byte| *byte != 0) {
            let tag = reader.varint32()?;
            if tag <= last {
                return Err(Malformed("extensions out of order"));
            }
            if !extensions.set(tag, reader.blob()?)? && tag % 2 == 0 {
                return Err(UNKNOWN_EXTENSION);
            }
            last = tag;
        }
        Ok(extensions)
    }
}

/// How a link writes the values of its extensions, which is how it writes its other fields.
pub trait Layout<T> {
    /// Appends `value`.
    fn put(value: &T, out: &mut Vec<u8>);

    /// Reads a value that fills `bytes`.
    fn read(bytes: &[u8]) -> Result<T, Malformed>;
}

/// The [`Layout`] of values that are [`Encoded`].
pub struct Plain;

impl<T: Encoded> Layout<T> for Plain {
    fn put(value: &T, out: &mut Vec<u8>) {
        value.encode(out);
    }

    fn read(bytes: &[u8]) -> Result<T, Malformed> {
        T::from_bytes(bytes)
    }
}

#[doc(hidden)]
pub fn put_extension<L: Layout<T>, T>(tag: u32, value: Option<&T>, out: &mut Vec<u8>) {
    let Some(value) = value else { return };
    out.put_varint(tag.into());
    let start = out.len();
    L::put(value, out);
    out.close_blob(start);
}

/// Declares a struct of [`Extensions`], with an optional field for each line. The tags must rise from 1. Once released, a
/// tag keeps its type for ever.
///
/// ```
/// use tickproof_core::Epoch;
/// use tickproof_protocol::{Extensions, Plain, extensions};
///
/// extensions! {
///     /// What may follow an example.
///     #[derive(Debug, PartialEq)]
///     pub struct ExampleExtensions in Plain {
///         /// A reader that does not know this goes on without it.
///         1 hint: Epoch,
///         /// A reader that does not know this refuses the message.
///         2 limit: Epoch,
///     }
/// }
///
/// let read = ExampleExtensions::read(&[2, 1, 9]).unwrap();
/// assert_eq!(read, ExampleExtensions { hint: None, limit: Some(Epoch(9)) });
/// ```
#[macro_export]
macro_rules! extensions {
    ($(#[$meta:meta])* $visibility:vis struct $name:ident in $layout:ty {
        $($(#[$field_meta:meta])* $tag:literal $field:ident: $type:ty),* $(,)?
    }) => {
        $(#[$meta])*
        #[derive(Default)]
        $visibility struct $name {
            $($(#[$field_meta])* pub $field: Option<$type>,)*
        }

        const _: () = {
            let _last = 0;
            $(assert!($tag > _last, "the tags must rise from 1"); let _last = $tag;)*
        };

        impl $crate::Extensions for $name {
            fn put(&self, _out: &mut Vec<u8>) {
                let _ = ::std::marker::PhantomData::<$layout>;
                $($crate::put_extension::<$layout, $type>($tag, self.$field.as_ref(), _out);)*
            }

            fn set(&mut self, _tag: u32, _value: &[u8]) -> Result<bool, ::tickproof_core::codec::Malformed> {
                $(if _tag == $tag {
                    self.$field = Some(<$layout as $crate::Layout<$type>>::read(_value)?);
                    return Ok(true);
                })*
                Ok(false)
            }
        }
    };
}

#[cfg(test)]
mod tests {
    use tickproof_core::Epoch;

    use super::*;

    extensions! {
        #[derive(Debug, PartialEq)]
        struct Sample in Plain {
            3 hint: Epoch,
            200 limits: Vec<Epoch>,
        }
    }

    const HINT: Sample = Sample { hint: Some(Epoch(7)), limits: None };

    fn bytes_of(sample: &Sample) -> Vec<u8> {
        let mut out = Vec::new();
        sample.put(&mut out);
        out
    }

    #[test]
    fn each_is_a_tag_a_length_and_a_value() {
        let both = Sample { limits: Some(vec![Epoch(1), Epoch(0)]), ..HINT };
        assert_eq!(bytes_of(&both), [3, 1, 7, 200, 1, 3, 2, 1, 0]);
        assert_eq!(bytes_of(&Sample::default()), []);
        for sample in [both, HINT, Sample::default()] {
            let padded = [bytes_of(&sample), vec![0; 9]].concat();
            assert_eq!(Sample::read(&padded).as_ref(), Ok(&sample));
            assert_eq!(Sample::read(&bytes_of(&sample)), Ok(sample));
        }
    }

    #[test]
    fn only_an_odd_tag_may_be_unknown() {
        assert_eq!(Sample::read(&[1, 0, 3, 1, 7, 5, 2, 0xff, 0xff]), Ok(HINT));
        assert_eq!(Sample::read(&[3, 1, 7, 4, 0]), Err(UNKNOWN_EXTENSION));
    }

    #[test]
    fn a_malformed_extension_is_never_a_default() {
        let (cut_short, left_over, twice): (&[u8], &[u8], &[u8]) =
            (&[3, 2, 7], &[3, 2, 7, 7], &[3, 1, 7, 3, 1, 7]);
        for bytes in
            [cut_short, left_over, twice, &[3], &[3, 0], &[3, 1, 0x80], &[5, 0, 3, 1, 7], &[0, 3, 1, 7]]
        {
            assert!(Sample::read(bytes).is_err(), "{bytes:?}");
        }
    }
}
