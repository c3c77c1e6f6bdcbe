# Silent name servers stopped the feed

Found by an independent model tester of the exchange. With 120 relays listed by name and the name servers silent, the feed stood still for 15 to 28 s at a time.

**Cause.** The leader dials every relay each 5 s. Each lookup took a thread of Tokio's blocking pool for most of a minute and could not be cancelled, so the sequencer's timer and snapshots queued behind them.

**Fix.** `dial/src/names.rs` runs at most one lookup a name, on a thread of its own. After 100 ms, or if it fails, the name's last answer is used. Members, relays and clients all dial through it.

**Tests.** Those in `names.rs`, with a stand-in for the system's lookup, and `members::silent_name_servers_do_not_stop_the_feed` on a real node, which fails with Tokio's lookup put back.

**Cost.** A name that is deleted keeps its last address until the process ends. One whose lookups take over 100 ms is dialled at its old address once after a change. A silent server holds one idle thread a name.
