# Stints find the branch where keys do not, and `verify` asks the feed

This supersedes "An unknown branch" in [timelines](timelines.md), the last limit in [stints](stints.md), the choice for recordings in [zones-and-places](zones-and-places.md), and the sections on receipts and recorders in [what-a-subscriber-cannot-know](what-a-subscriber-cannot-know.md).

## A recovery's key is missing

A subscriber that met only a later key of the next timeline was told `rewritten` with no epoch. But every recovery begins a stint, and a relay that withholds stamps only makes no progress. So the query now crosses, keeps its window, and lets the stints decide as after a rollback.

**The wrong guess was that stints could replace the keys altogether.** Three cases need the key, and still tell everybody without it.

- The exchange leaves a timeline out on purpose when two histories were signed in one, perhaps within one stint. A jump of two timelines may be that, so a subscriber that has missed two recoveries still needs the key of the first.
- A recovery from before a feed's first stint began none.
- A mark of 0.3.0 has no stint.

A rewrite that stints find comes with the query's next update, where one that a key finds comes with the next proof of time.

The first version passed live and failed in recordings. The update whose stamps show a loss is not taken, so it is not recorded, and `verify` added a second `rewritten` with no epoch. It now takes the recorded rewrite for that timeline's branch.

### Two recoveries

A relay found those keys only in the trades that it kept, so an honest relay that had started later could not show them. Every node now stores them in a file of their own. Members copy it as they do brinks, and a relay asks for it before it takes a checkpoint.
My first version asked only once the relay had a view, and its test showed that a new relay would then serve its first subscribers without the keys.

A relay that withholds the key leaves two runs that look alike. In both, a subscriber's last result is epoch 39 under key 1, a stint begins at 40, and key 2,048 begins at 80.
In the first, a recovery gave key 1,024 to the stint at 40. In the second that stint was a plain restart, the subscriber's result was from the other side of a fork within one stint, and the recovery at 80 left timeline 1 out for that reason.
Every signature that the subscriber is shown is by key 2,048, and only hashes of heads that it never sees differ. It has lost nothing in the first run, and its result in the second. Waiting for the key would wait for ever in the second.
A recovery could say in its key whether it leaves a timeline out, but a delegation has no room that 0.5.0 would read.

## Recordings of many elections

`verify` tracked 1,024 stints and ignored later ones, which was ample until every election began one. It also compared every stint's results with every later stint's at each new one, by walking both lineages, so its time grew with about the fourth power of their number.
Stints are now found by their links, in runs that follow each other, and results are compared only with the tips of the histories. There is no limit.

## Two lost restarts

A stamp has only a hash of the stint before it. If both were lost, nothing linked the query's stint to the new history.

| Option | Outcome |
|---|---|
| Take the first epoch of the new history's stint | Wrong. The lost history may itself have begun with a rollback to an earlier epoch, as when a recovery takes the other history back |
| Search for the missing stint by its hash | Not built. Both of its epochs are unknown and unbounded |
| **Remember the last 64 stints that the query has left or been shown** | Chosen. Their hashes link them, so the list needs no trust and no reset |
| Store that list in cursors, and have newcomers ask for it | Not built. A mark has a fixed width and is also an event's id, and every live newcomer would pay 2 kB |
| Relays keep the stints that they have left, and show them | Not built. After a rollback with no recovery, only relays that never had the lost history follow the new one |
| **A query of the past asks for the stamps back to its result, and its mark names the first stint after that result** | Chosen too. If the new history has that stint or a sibling of it, the result holds |

So a subscriber that has lost nothing is never told. A live one pays nothing. A query of a time before the present stint pays a round trip, its first update a second time, and 32 bytes for each stint since, also in its receipt.
Asking in the first request would save that round trip, and change every replay's packets, so it was left.

One that has lost results, and has started or resumed since the last lost restart, is still told with no epoch. Take two runs in which its place is epoch 95 of a stint that began at 85, and it meets a stint that began at 50 and follows the feed's first.
In the first run the lost stints began at 40, 60 and 85, and in the second at 55, 60 and 85. The branch is 40 in one and 50 in the other. Its inputs differ only in a 14-byte hash of stints that no node has any more, and searching for those takes the fourth power of the epochs.

That was listed as a case that no program can tell, which was wrong. The two runs differ before the rollback, when any relay shows their stints, and a subscriber that keeps running does tell them apart. They look alike only because a cursor drops the list and a newcomer does not ask for it. So it is an open bug.

With two stints, a result's `history` took over 100 characters with its epoch once a feed was 19 days old. Readers of `serve` store 100. So that form is written in radix 36, with no separators.

### A change of clocks

A query with a time zone begins anew where the clocks change, and dropped that list there. This was first noted only as a recording that fails to verify. But a subscriber that kept running lost the list too, and was then told of a rollback with no epoch.
Keeping it only in the subscriber ended that, and made 4 of 432 recordings fail, since the subscriber no longer asked for the stamps that `verify` had dropped. So both keep it.

### What a cursor would need

The list does not fit in a mark: 64 stints are 1.5 kB, and a place must lie within one sector of 512 bytes. A live mark's spare stint could name the one before its own, which covers two lost restarts and not three. None of this is built.

1. Store one list beside the places, in an optional field that older cursors lack and older programs ignore. Save the file whole when a result brings a new stint, before its place moves. The list needs no trust, since hashes link it.
2. Give it to the verifier when a query resumes, in every client, and put its stamps in the recording.
3. Have a newcomer ask for the last 64 stamps once, after its first result, which costs up to 2 kB.

A reader that keeps only an id of 100 characters would still be told with no epoch.

## A place with only an epoch

One reader's last result was epoch 45 of a history that was rolled back. Another's was epoch 45 of the history that replaced it, which lies within the stop. Both give `--after 0=45` to the same feed, so every input is equal. That case has moved from the bugs to the cases that no program can tell.

## Receipts

Offline, a receipt that was given up and one that holds are the same two files. With a network they are not, so the command now resumes the receipt's query after its last result, which makes the client compare its mark with the present.
Failing when no relay answers was rejected, since receipts must outlive their feed. The command then says what it has not checked. Other recordings ask nothing, so that checking a folder of them offline does not take 3 s for each.

## Zoned recordings

Giving a straying result under another query was true, but a reader who did not compare the query still took the 15:45 bar for the close. Rules change seldom, and an honest reader knows when they have, so `verify` now fails unless told to accept other rules.

## A cut stream behind nginx

nginx closes the connection of a client of HTTP/1.0 cleanly whatever its upstream did, and `serve` cannot see that client's version. So a whole stream ends with the comment `: end`, which existing readers skip, and the manual's nginx refuses streams to such clients.
Refusing all of HTTP/1.0 there was tried first, and also refused health checks and `/query`, which has a length.
