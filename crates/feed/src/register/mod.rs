//! A witness's *register*: a term and a mark, which the exchange's leader sets before anything is signed.
//!
//! The exchange's README has the argument. The register has its own file, thread and link, so that neither the
//! witness's history nor its followers can hold a head up.

mod file;
mod keeper;
mod link;
mod rules;
mod signed;
#[cfg(test)]
mod tests;

pub(crate) use self::keeper::Keeper;
pub(crate) use self::link::PREAMBLE;
pub use self::link::{Link, LinkError, Refusal};
pub use self::rules::{Change, Mark, Offer, Register, Shown, Term};
pub use self::signed::SignedOffer;
