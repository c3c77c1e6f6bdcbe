# `verify` finds rewrites itself, and four cases that stay assumptions

## Rewrites

**The problem.** A recording can hold results that its reader never stored. If only those were lost, the resumed reader was rightly told nothing, and `verify` gave both versions with no `rewritten`, or failed.

Having the resuming client check the recording's last result would need a new field, and would not help joined or old files. So `verify` compares each query's earlier results with each new history, by the rule that it already used to fail a file.
The comparison runs only when the result's key or stint changes, or the file shows another stint, recovery or fork.

**A wrong guess.** The first version passed on built histories, and on real processes gave `rewritten` 14 results late. The lost stint and its replacement both followed a stint that had signed no result in the file. Their equal hashes of that stint now link them, as they do for a live subscriber.

Lost results that come last for their query still fail the file, since Python and JavaScript attach a rewrite to the result that follows it.

**Two cases that this missed.** Recordings of real processes were joined in every order, across restarts, rollbacks and recoveries, and the output of `verify` was applied as a reader would.

- If the lost history had a restart of its own, no hash linked the two stints, and nothing was told. No link is needed: a history has no epoch of an earlier stint from the first epoch of a later stint on. That now gives `rewritten` with no epoch.
- Lost results that followed their replacements passed unless one epoch had two results in one timeline. The same rule, or a recovery's delegation, now fails the file.

An unrelated run that began after a further restart names only its own stint, which starts after the lost results. That looks like two plain restarts, and passes.

## Missing stamps

`verify --stamps` takes them from a recording of today's client that resumed at the break, so no new message was needed. It needs a relay or archive that still has that epoch.
The [search](bugs/old-recording-across-two-restarts.md) stays: the stored recording across two restarts is of a feed that no longer runs, and nothing else can verify such a file.

## Attempts to tell two runs apart

| Case | Tried on paper | Why it fails |
|---|---|---|
| Every clock pauses, and the relay is as late | A nonce for each result, or a shorter life for the bound | A pause just after the answer looks the same. A shorter life narrows the 55 s, but multiplies the exchange's nonces, and does not end the case |
| A reader waits at a pipe, or has stopped | Reading the reader's state in `/proc` | It can stop just after the look, or be on another machine. `fresh_until_ns` moves the verdict to the reader |
| A kill just before an effect, or just after | Noting the result as in hand first | The cursor does, and it is then the same in both runs. Only the effect's own store differs |
| A function uses an event, or drops it | Watching the promise's `then`, or its collection | The function does await and read the event in both. The race is on the function's own promise, which the client never sees |

`fresh_until_ns` is left out of plain lines, which are for people, and whose last field scripts already read. `serve` works it out once for all readers of an event, so a result that was not fresh then is fresh for none.
