# Acknowledge only what a witness has stored

Superseded by [only-witnesses-count](only-witnesses-count.md).

Members that are all rolled back agree with each other. An acknowledged trade is therefore safe only if the relays that an acknowledgement waits for overlap those that a cold start hears.

## The rule

An acknowledgement waits for any one established witness, and a cold start hears them all, even with `--vouch`. With fewer than two, half of the listed relays will also do. Signing waits for none, and there is no timeout.

One rule joins the two sides: a cold start ends only once the relays that are silent or new could not together have confirmed a trade. `Custodians` in `checklist.rs` holds both.

- **Own relays tell, and listed relays are asked.** An own relay calls each member with its credentials, so its word is authenticated, strangers cannot crowd it out, and a new leader has it already. Listed relays may have no credentials, or follow another upstream, so the leader calls them where a recovery would.
- **A receipt names a head and a run of epochs.** The head keeps a relay of another history from confirming anything. The run keeps a relay from confirming pages that it has yet to fetch, or [has let expire](bugs/witness-confirms-expired-epochs.md).
- **A later witness is established once all the others have stored its name.** An image from before it was added then learns of it from any other. For the first, half of the listed relays must have been handed that name. An upgraded network also starts to wait by itself, only once its witnesses speak the new protocol.
- **A new folder confirms no cold start** ([the bug](bugs/new-folders-confirm-a-rollback.md)).
- **A witness signs its answer to a cold start** ([the bug](bugs/any-relay-answers-for-a-witness.md)).

The model `custody` runs the rules of `checklist.rs` over 249,924 states of three feeds. It finds a lost trade if any relay or one listed relay may confirm, if a witness is established before the own or the listed relays know of it, if a vouch spares own relays, or if new folders count, even only when every relay answers.

## Not chosen

- Waiting for every listed relay lets one company that is not trusted stop trading.
- Waiting for any one listed relay was the first rule, and [lost trades](bugs/minority-of-relays-confirms.md).
- Waiting for the archive alone lets one machine stop trading.
- A fallback after a timeout is unsafe, since a rollback erases the record that it was taken.
- At first every own relay with a new folder counted as silent. The audit then halted, because its two own relays first linked during a cold start. Now only an established one does.
- Receipts were first served on the history's thread. That has a low priority, and on overloaded cores many tests ran out of time, so receipts and the relay's journal moved to the live runtime.

## The time to an acknowledgement

This is from a row's entry into `publish` to its line in `--acks`, for 900 rows at 77 a second. Each line is one run of a debug build with three members and two listed relays, on a busy machine.
The folders were in memory and all nodes on loopback, so a real feed adds a round trip and a sync. The full rate has not been measured, and the rows with no witness are from when one listed relay was enough, which with two it still is.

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
| Every established witness is down, and with fewer than two, so are over half of the listed relays | Acknowledgements | One returns, or is removed |
| An own relay is down at a cold start, even with `--vouch` | The feed | It returns, or `recover --without` gives it up |
| An established witness runs without its newest credentials at a cold start | The feed | It is restarted with them |
| Trades have waited for longer than one witness's retention, or an old stream resumes and no member remembers that it was confirmed | Those acknowledgements | Every other witness has given its word |
| An own relay that was issued with a scheme has not yet run at a cold start | The feed | It runs, or is given up |
| A first start lacks an own relay or most listed ones | The feed | They run |
| An established witness has a new folder at a cold start, or without two, half of the listed relays are new or silent | The feed | The operator deletes its `new-folder`, vouches or recovers |

How often these occur has not been measured. The audit counts each time that it answers for a new folder among its faults. The demo met the first, since its page can kill two of its three relays.

## Limits

A cold start trusts a witness's disk not to be rolled back too. Only its answer is signed, so a false denial of a file by the network still passes.

Members whose image names a witness as not yet established count its new folder as an answer, unless some relay tells them that it was established since. Counting every own relay's new folder as silent would halt each feed that restarts before a new archive has first run.

[What listed relays cannot promise](bugs/minority-of-relays-confirms.md) stays open.
