//! Whose echoes are believed.
//!
//! Echoes can lie, and an address may have a bad path of its own. So an address has a say only after several others have.
//! What it says in between counts only for itself: its updates are merged, and if it is a crowd its joiners wait.

use std::collections::VecDeque;

use tickproof_core::Nanos;

use super::limits::User;
use super::tuning::{ECHO_MEMORY, FEW, MARK_MEMORY, MARKS_PER_SECOND, SETTLING};

/// The addresses whose marks have lately been judged.
#[derive(Default)]
pub(super) struct Addresses {
    /// The last few that had a say.
    heard: VecDeque<User>,
    troubled: Option<Troubled>,
}

/// An address whose marks meet trouble.
struct Troubled {
    user: User,
    /// It rises while over a quarter of them do.
    score: usize,
    /// When the last did, and when any was last judged.
    met_at: Nanos,
    heard_at: Nanos,
}

impl Troubled {
    /// Merging hides the trouble for a few seconds, so clean marks end it later than none do.
    fn is_over(&self, now: Nanos) -> bool {
        now - self.heard_at >= ECHO_MEMORY || now - self.met_at >= MARK_MEMORY
    }
}

impl Addresses {
    /// An address whose leases seem to fill its own link.
    #[inline]
    pub fn troubled(&self, now: Nanos) -> Option<User> {
        self.troubled.as_ref().filter(|it| it.score >= FEW && !it.is_over(now)).map(|it| it.user)
    }

    /// Takes in a mark, and says whether it counts for the link.
    pub fn hear(&mut self, user: User, met_trouble: bool, now: Nanos) -> bool {
        if !self.heard.contains(&user) {
            self.heard.truncate(FEW / 2);
            self.heard.push_front(user);
            return true;
        }
        // A lone lease is marked less often than this, and its trouble is more likely its path than its load.
        self.troubled.take_if(|it| {
            it.score == 0 || (it.score < FEW && now - it.heard_at >= SETTLING) || it.is_over(now)
        });
        match &mut self.troubled {
            Some(it) if it.user == user => {
                (it.score, it.heard_at) =
                    (if met_trouble { (it.score + 3).min(2 * MARKS_PER_SECOND) } else { it.score - 1 }, now);
                if met_trouble {
                    it.met_at = now;
                }
            }
            other if met_trouble => *other = Some(Troubled { user, score: 1, met_at: now, heard_at: now }),
            _ => {}
        }
        false
    }
}
