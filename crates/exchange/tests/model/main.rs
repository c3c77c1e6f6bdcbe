//! Small models, of which every interleaving is explored. `floor` shows that there is one committed log, and `heads`,
//! given that, that there is one signed history.

mod floor;
mod heads;
mod roles;
mod state;
