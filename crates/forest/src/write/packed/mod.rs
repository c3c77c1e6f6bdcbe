//! Packs the usual bytes of a proof, in the layouts of [`tickproof_core::proof::packed`].
//!
//! Each function fails if a number is too wide for its layout. The relay then sends the usual bytes.

mod bits;
mod spans;
mod tables;

use tickproof_core::codec::Malformed;

pub(crate) use self::spans::{Beneath, Opening};
pub(crate) use self::tables::{pack_hop, pack_tiles};

const TOO_WIDE: Malformed = Malformed("a number is too wide");
