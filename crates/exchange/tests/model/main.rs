//! Small models, of which every interleaving is explored. `floor` shows that there is one committed log, and `heads`,
//! given that, that there is one signed history. `doubt` shows that it stays one when a majority loses its logs, and
//! `generations` that logs from before that do no harm, and `reports` that heads which were built from them do none.
//! `leaps` shows when a generation must start, and `successors` that other members can go on from a backup.
//! `own_relays` shows that every member waits for a relay that only one knows of, and `salvage` which files of a gap are kept.

mod doubt;
mod floor;
mod generations;
mod heads;
mod leaps;
mod own_relays;
mod reports;
mod roles;
mod salvage;
mod state;
mod successors;
