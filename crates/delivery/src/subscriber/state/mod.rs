//! What a subscriber knows. Nothing here sends anything.

mod contact;
mod deadline;
mod home;
mod nonces;
mod placement;
mod query;
mod ranking;
mod relays;
mod scene;

pub use contact::{BadTrain, Contact, Contacts, Offered, Role, Ticket};
pub use deadline::{Probation, Timetable};
pub use home::Home;
pub use nonces::Nonces;
pub use placement::Placement;
pub use query::{AtHome, Tracked, Turn};
pub use ranking::REST;
pub use relays::Relays;
pub use scene::{Scene, Survey};
