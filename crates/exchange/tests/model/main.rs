//! Small models, of which every interleaving is explored. `floor` shows that there is one committed log, and `heads`,
//! given that, that there is one signed history. `doubt` shows that it stays one when a majority loses its logs, and
//! `generations` that logs from before that do no harm, and `reports` that heads which were built from them do none.
//! `leaps` shows when a generation must start, and `successors` that other members can go on from a backup.
//! `timelines` shows that whatever is given up is signed anew only in a new timeline, and `register` that disks which were
//! rolled back sign nothing anew. `amendments` shows that the record of a bust is true wherever the log takes it.
//! `stints` shows that stints tell where any two histories part, and `taking_back` that no restart spoils a take-back.

mod amendments;
#[path = "../../src/recovery/checklist.rs"]
mod checklist;
#[allow(dead_code, reason = "the model asks only whether there is an obstacle")]
#[path = "../../src/register/cold.rs"]
mod cold;
mod doubt;
mod floor;
mod generations;
mod heads;
mod leaps;
#[allow(dead_code, unreachable_pub, reason = "the models need only its majorities")]
#[path = "../../src/member.rs"]
mod member;
#[path = "../../src/ledger/pending.rs"]
mod pending;
mod register;
mod reports;
mod roles;
#[allow(dead_code, reason = "the model has no recovery")]
#[path = "../../src/register/rules.rs"]
mod rules;
mod state;
mod stints;
mod successors;
mod taking_back;
mod timelines;
