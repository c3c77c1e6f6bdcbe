# Acknowledge only what a witness has stored

Members that are all rolled back agree with each other. An acknowledged trade is therefore safe only if the relays that an acknowledgement waits for overlap those that a cold start hears.

## The rule

An acknowledgement waits for any one established witness, and a cold start hears them all, even with `--vouch`. With fewer than two, it waits for any relay. Signing waits for none, and there is no timeout.

- **Own relays tell, and listed relays are asked.** An own relay calls each member with its credentials, so its word is authenticated, strangers cannot crowd it out, and a new leader has it already. Listed relays may have no credentials, or follow another upstream, so the leader calls them where a recovery would.
- **A receipt names a head and a run of epochs.** The head keeps a relay of another history from confirming anything. The run keeps a relay that has jumped from confirming pages that it has yet to fetch.
- **A later witness is established once all the others have stored its name.** An image from before it was added then learns of it from any other. An upgraded network also starts to wait by itself, only once its witnesses speak the new protocol.
- **A new folder confirms no cold start** ([the bug](bugs/new-folders-confirm-a-rollback.md)).

The model `custody` runs the rules of `checklist.rs` over 50,212 states. It finds a lost trade if any relay may confirm, if a witness is established at once, if a vouch spares own relays, or if new folders count.

## Not chosen

- Waiting for every listed relay, or for half of them, lets companies that are not trusted stop trading.
- Waiting for the archive alone lets one machine stop trading.
- A fallback after a timeout is unsafe, since a rollback erases the record that it was taken.
- At first every own relay with a new folder counted as silent. The audit then halted, because its two own relays first linked during a cold start. Now only an established one does.
- Receipts were first served on the history's thread. That has a low priority, and on overloaded cores many tests ran out of time, so receipts and the relay's journal moved to the live runtime.

## The time to an acknowledgement

This is from a row's entry into `publish` to its line in `--acks`, for 900 rows at 77 a second. Each line is one run of a debug build with three members and two listed relays, on a busy machine.
The folders were in memory and all nodes on loopback, so a real feed adds a round trip and a sync. The full rate has not been measured.

| Feed | Median, ms | p99, ms | Worst, ms |
|---|---|---|---|
| Before the rule | 58 | 106 | 109 |
| No witness | 60 | 109 | 111 |
| No witness, and only relays of 0.4.0 | 157 | 287 | 308 |
| Two witnesses | 64 | 114 | 122 |
| One of them is killed halfway | 63 | 112 | 117 |
| One of them is frozen halfway | 63 | 113 | 117 |

## The halts that it adds

| When | What stands still | Until |
|---|---|---|
| Every established witness is down, or with fewer than two, no relay answers the leader | Acknowledgements | One returns, or is removed |
| An own relay is down at a cold start, even with `--vouch` | The feed | It returns, or `recover --without` gives it up |
| A first start lacks an own relay or most listed ones | The feed | They run |
| The relays that a cold start needs have new folders | The feed | A vouch or `recover` |

## Limits

A cold start trusts the network to lead its call to the witness, and trusts that witness's disk not to be rolled back too.

Without two witnesses, a rollback that only a silent minority could show still loses trades. Waiting for half of the listed relays would end that for honest relays. It has not been tried.
