# Gaps in history, and what a backup may drop

[The review of the exchange](consensus-review.md) left three ways to lose acknowledged trades under default settings. Each has a test in `backups.rs`, which fails with its fix taken out.

## Copying across a gap

A page file is proven by the next. After a restore from a backup older than the relays' summaries some pages are nowhere, so no head proves those before them. They stayed on the
restored disks, and were gone once each member had been replaced.

| Option | Verdict |
|---|---|
| Prove the last page by its own signed head | That head commits to the page and to a checkpoint's state together, which is gone. Its key may also have leaked since |
| Log the last page's digest when history is taken back | It changes the stored log, and helps neither with an existing gap nor with a page that was damaged in the backup |
| **Take the file at the edge from a member, over TLS** | Members are trusted already, and each built or checked its files. Nothing stored changes |

One file is taken on a member's word, and it proves the rest, which come from the feed as before. A member that is only catching up has gaps too, so the word counts only if
[no member has](#one-answer-from-every-member) the file's prover. Relays cannot be given those files, and keep none so old by default.

The filler looked at the newest 4,096 missing files, and a gap of 25 hours has 28,000 pages. It now keeps the set of those that can be checked.

**The open page was lost too.** A backup had it only in its log. Files hold whole pages, so a restore that could not take back the rest of that page dropped up to 3.2 s of trades that the backup had promised.
A backup now waits for the page's end, unless the feed stands still.

## One answer from every member

Members and backups each inferred from errors that nobody had a file, in two different ways, and each reading found another error that passed for a denial. These were shown in `tests/exchange/gaps.rs` before the change:

| Case | Before |
|---|---|
| The one member with a page's proof is dead | A new member, and a backup, took the page on another's word |
| A member is dead, and the file has expired at the others | The backup succeeded, as it never counted a member that was down at its start |
| One member keeps all history and has lost a file, which has expired at the others | The backup succeeded **without that member's older trades** |

A member now answers *has*, *expired* or *lacks*, and refuses while it is starting or cannot read the file. One function, `holding::seek`, asks all members. A file has expired only if all say so,
and silence, a refusal or a spoiled copy leave the question open. A backup takes the list of members from the leader, since its `operator.toml` may be old.

It has two costs. With a retention or a gap, a backup reports missing files while a member is down, though it stores all that it got. And nothing crosses a gap while a member is dead, so the
wait for its successor's history could never end.

| For a dead member's replacement | Verdict |
|---|---|
| Tell the successor whom not to wait for | That is more state, which a restart loses |
| Replace at once if the old member misses one question | It may only be slow, and hold the one copy |
| **After 10 s without it, replace first and then wait for the history** | It has nothing to hand over |

## The earlier log

A backup compared only the page files with the exchange's history, and then replaced `log`. It now asks the members for the old log's last head.

| Answer | Then |
|---|---|
| Another head | The folder is refused before anything is written, as it is for other page files |
| The same, and the new backup has those epochs | The log is replaced |
| Anything else: a gap, a retention, a file that did not come | The log is kept as `log-until-EPOCH` |

Refusing in the last case too would stop every backup after a gap. With a retention shorter than the time between backups, each keeps a log.

## No relay to ask

A restored exchange with an empty list had nobody to wait for, and signed at once. Relays hand their list to their upstreams, and dial again at least every 2.2 s. So it now waits the usual 3 s for a list, and then
asks those relays. A mark left by `restore` would spare other starts the wait, but folders copied by hand have none. So every cold start without relays takes 3 s more.

A relay that is not running or not listed is still not heard. If it is listed and comes later, it halts the feed.

## Smaller findings

| Finding | Now |
|---|---|
| Taking history back unpacked up to 1.8 GB from each relay at once, on a thread that Raft uses | One at a time, on another thread, and a checkpoint is checked before its epochs are asked for |
| A revoked publisher's connections could fill a node's 4,096, and so keep members out | A certificate has at most 128, and members and the operator are always let in |
| A snapshot of 4 million symbols might pass a member's 1 GiB | The limit is 4 GiB. No such snapshot was sent |
| A second reading found that those two changes left a replaced member with no limit on connections, and messages of 4 GiB | It has a publisher's limits, and connections are counted by identity |
