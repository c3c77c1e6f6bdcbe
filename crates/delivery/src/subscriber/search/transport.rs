//! By which transport a search takes its next step.

use tickproof_core::Nanos;

use super::Search;
use crate::subscriber::options::Choice;
use crate::subscriber::state::{AtHome, Scene};
use crate::subscriber::transport::Transport;
use crate::tuning::{FIRST_STEPS, QUICK_STEPS, REQUEST_COST};

impl Search {
    /// The transport that is known to work is the usual one. The other gets a step after each round of the list.
    pub fn next_transport(&self, scene: &Scene<'_>) -> Transport {
        let Scene { now, transports, .. } = *scene;
        let (steps, count) = (self.steps, scene.relays.count().max(1) as u32);
        let (datagrams_work, round) = (transports.datagrams_work(now), self.round(scene));
        // A train from another relay would move the cursor from under a first window's large piece, however slow it is.
        let is_streaming = scene
            .contacts
            .home()
            .is_some_and(|it| it.link.has_spoken() || it.link.is_dialling(now))
            && scene.queries.iter().all(|it| it.is_joining && it.at_home == AtHome::Asked(Transport::Stream));
        let is_others_turn = steps % (round + 1) == round;
        // Whatever slows the steps must not put off the stream. No datagram may ever come to say that it is over.
        let is_silent = |at: Nanos| {
            now - at.max(transports.heard_at()) > Nanos::from(round.max(FIRST_STEPS)) * REQUEST_COST
        };
        let is_stream_due =
            self.tried_at < self.stepped_at && self.tried_at.max(self.began_at).is_some_and(is_silent);
        let by_stream = match () {
            () if !transports.allows_datagrams() || (is_streaming && datagrams_work) => true,
            () if !datagrams_work && transports.has_streamed() => !is_others_turn,
            () if is_stream_due => true,
            () if self.refusals >= steps.max(1) => false,
            // Relays that a user has named may stand behind proxies, so their second round is by stream.
            // A repair was home's turn in the first.
            () if is_named(scene) && (steps + u32::from(scene.was_served())) / count == 1 => true,
            () => is_others_turn,
        };
        if by_stream { Transport::Stream } else { Transport::Datagrams }
    }

    /// Whether the next step would open a connection.
    pub(super) fn would_dial(&self, scene: &Scene<'_>) -> bool {
        !self.standby_may_help(scene) && self.next_transport(scene) == Transport::Stream
    }

    /// How many steps the usual transport gets in a row.
    fn round(&self, scene: &Scene<'_>) -> u32 {
        let (transports, count) = (scene.transports, scene.relays.count().max(1) as u32);
        let datagrams_work = transports.datagrams_work(scene.now);
        match () {
            () if !datagrams_work && !transports.has_streamed() && self.stream_steps < 2 => count.min(2),
            () if datagrams_work && self.stream_steps < QUICK_STEPS && scene.others_ignore_pings() => 1,
            () if is_named(scene) => count.min(2 * FIRST_STEPS),
            // Some datagrams pass, so the path only loses many.
            () if scene.was_served()
                && self.refusals == 0
                && self.noticed_at.is_some_and(|at| at < transports.heard_at()) =>
            {
                2 * FIRST_STEPS
            }
            // A path that has served is far more likely cut than closed to its transport.
            () if scene.was_served() || !datagrams_work => count.clamp(FIRST_STEPS, 2 * FIRST_STEPS),
            () => count.min(2 * FIRST_STEPS),
        }
    }
}

fn is_named(scene: &Scene<'_>) -> bool {
    scene.relays.choice == Choice::InOrder
}
