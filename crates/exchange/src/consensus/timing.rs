//! Raft's settings, and the timeouts that follow the distance between the members.

use std::time::Duration;

use anyhow::Result;
use openraft::{Config, SnapshotPolicy};

/// A longer round trip is taken for a passing queue. Members so far apart could not agree on the time either.
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(300);

/// Holds the round trip to the farthest member.
#[derive(Clone, Copy)]
pub(super) struct Timing(Duration);

impl Timing {
    /// What suits any members.
    pub(super) const FARTHEST: Self = Self(LONGEST_ROUND_TRIP);

    pub(super) fn new(round_trip: Duration) -> Self {
        Self(round_trip.min(LONGEST_ROUND_TRIP))
    }

    /// A time that suits members side by side, and this many round trips more.
    pub(super) fn allow(self, near_ms: u64, round_trips: f32) -> Duration {
        Duration::from_millis(near_ms) + self.0.mul_f32(round_trips)
    }

    /// How long a leader counts as in touch. Heartbeats go one at a time, so the last answered can be two trips old.
    pub(super) fn lease(self) -> Duration {
        self.allow(150, 2.0)
    }

    fn shortest_election_timeout(self) -> Duration {
        self.allow(100, 1.5)
    }

    /// A follower campaigns after the lease and then this: at least 250 ms of silence. That outlasts one TCP
    /// retransmission, which takes 200 ms and a round trip. It is new each time.
    pub(super) fn election_timeout(self) -> Duration {
        rand::random_range(self.shortest_election_timeout()..self.lease())
    }

    pub(super) fn raft_config() -> Result<Config> {
        let config = Config {
            heartbeat_interval: 30,
            election_timeout_min: Self::FARTHEST.shortest_election_timeout().as_millis() as u64,
            // A leader refuses writes once no majority has answered for this long.
            election_timeout_max: Self::FARTHEST.lease().as_millis() as u64,
            enable_pre_vote: Some(true),
            // `campaign` starts elections.
            enable_elect: false,
            enable_leader_restore: Some(false),
            // A follower may come back with less than it had; `floor` makes that safe.
            allow_log_reversion: Some(true),
            // `machine::compact` decides on snapshots and purging.
            snapshot_policy: SnapshotPolicy::Never,
            max_in_snapshot_log_to_keep: u64::MAX,
            install_snapshot_timeout: 600_000,
            // The log caps a request by its bytes.
            max_payload_entries: 4096,
            replication_lag_threshold: 1000,
            backoff: Some("10ms 20ms 40ms ...50ms".into()),
            ..Config::default()
        };
        Ok(config.validate()?)
    }
}
