//! Proves the updates that a relay's state machine asks for, without threads or clocks.
//!
//! [`Proving`] is the machine's source of evidence. It proves small live steps at once. All else it leaves to its
//! driver as [`Errand`]s, among them the [`Task`]s that may take long.
#![forbid(unsafe_code)]

mod branches;
mod budget;
mod debts;
mod panics;
mod query;
mod shared;
mod source;
mod tamper;
mod task;

pub use debts::Debts;
pub use panics::abort_on_other_panics;
pub use query::OpenQuery;
pub use source::{Config, Errand, Proving};
pub use tamper::Tamper;
pub use task::{Proved, Task};
