//! Reduces results to what is recorded of them.

use std::collections::VecDeque;

use tickproof_core::{Answer, Content, Rows};

use super::record::bare_bytes;
use crate::oracle::Seen;

/// Boards that are remembered: more than a thread meets in one epoch.
const MAX_BOARDS: usize = 32;

/// Remembers the last few boards whose rows several subscribers hold, so as to read each once.
#[derive(Default)]
pub struct Summaries(VecDeque<(Rows, Seen, u64)>);

impl Summaries {
    /// What a result said, and its [`bare_bytes`].
    pub fn of(&mut self, answer: &Answer) -> (Seen, u64) {
        let read = || (Seen::of(answer), bare_bytes(answer));
        let Content::Rows(rows) = answer.content() else { return read() };
        // Only a table can have copies.
        if !rows.is_copy_of(rows) {
            return read();
        } else if let Some((_, seen, bytes)) = self.0.iter().find(|(known, ..)| rows.is_copy_of(known)) {
            return (Seen { epoch: answer.epoch(), ..*seen }, *bytes);
        }
        let (seen, bytes) = read();
        self.0.truncate(MAX_BOARDS - 1);
        self.0.push_front((rows.clone(), seen, bytes));
        (seen, bytes)
    }
}
