# One number permits deletion

This supersedes [keeping-for-the-archive](keeping-for-the-archive.md), and the parts of [gaps-and-backups](gaps-and-backups.md) on relays that stopped long ago.

## The problem

Six places decided when a file could go. The archive told members what it lacked, members told each other and the witnesses, and each kept a partial record of that.
Each path read "I have not been told" as "delete", and all of them gave way on a full disk. Six listed bugs lost trades by this or by denying a file, and each earlier fix had added a record.

## The rule

The log has one entry, `Kept`. Members and witnesses delete nothing from its page on. `forest/src/store/kept.rs` has the one function that gives a folder's edges, and its test compares every case up to six pages with the reasons to keep a file.

| Question | Options | Choice |
|---|---|---|
| Who advances it? | The leader, from the archive's stream of words. Or the `backup` command | `backup`. It alone knows what its folder holds, and it asks the archive once, with a challenge. So nothing about the archive is stored anywhere. An archive that was down releases nothing until the next backup |
| One number or two? | One for "delete before" and "hold from". Or a set of accepted gaps that witnesses skip | Two. With one, the upgrade would have every witness fetch all history before it confirmed a trade, and members with a retention would download the whole archive. With a set, a witness needs the files before a gap, which it cannot always prove. The second number differs from the first only until the next backup |
| How does a witness learn it? | With the reply to its own word. Or a signed notice | A notice under the signing key, since the feed's link does not authenticate a member. It carries its member's newest epoch, so a lagging member and a recording lose to the newest. It also names the witnesses, so an upstream that is none goes by its retention. At first every other own relay did too, and so a new one never held enough to be made a witness once the last backup was older than its retention |
| Who checks that a run is unbroken? | The witness. Or the members | The members. The witness says where its run starts, as it did in 0.5.0, so an upgraded witness still confirms to members of that release, which send no notice |
| May a witness jump to a checkpoint? | Yes, keeping the checkpoint that it left. Yes, once it has fetched the files. Or no | No, unless all that it holds is released. The first was the old design, and lost the unfinished page. The second needs imports against a view that the forest does not have |
| When do full members stop trades? | When any is full. When the leader is. Or when those with room are no majority | The last. One full disk must cost no more than a dead member, and a majority must be left to commit the entry that frees room |
| A file that fails to read | Deny it after a minute. Or never | Never. A recovery then waits, and `--accept-loss` ends that wait only for a file that the relay says it lacks |

A recovery no longer leaps to a relay's head if no unbroken run leads there and enough witnesses end before the hole. Those epochs were never acknowledged, and taking them cut off ones that were.
For the same reason it steps back from a witness that dies in the middle of a recovery, even over files that have come. `tests/model/taking_back.rs` shows that the earlier rule cut acknowledged pages off.

## What it costs

A witness that was away catches up by replaying, which is slower than fetching files, and trades wait for that if another is down. [On busy cores](#a-witness-on-busy-cores) it is slower still.

After a restore, the log has the number from the backup before the last. Witnesses then fetch the difference again before they confirm, unless a backup is made first. Carrying the newer number in the backup's folder was not built: members could then disagree, and the leader would refuse every witness that obeyed another.

## A witness on busy cores

Every node wrote its pages and fetched history at a niceness of 10. But a witness's journal waits for the page before last, and its word counts only once it has its files. So on busy cores a witness was level with the feed and still gave no word.
With eight to ten fault tests at once on four shared cores, over a dozen ran out of their 60 s, with the members waiting for that word. Once the operator's own relays kept their priority in both threads, each of those passed, eight at once, in 18 to 40 s.

Members still hand out past epochs at the low priority, and that bounds a replay if their cores are busy too. These are single runs of a debug build, with all six nodes of each of four networks and eight busy loops on four cores. The witness had missed 1,500 nearly empty epochs.

| Whose threads were set to full priority by hand | Until a trade was acknowledged |
|---|---|
| Nobody's | 4.0 s |
| The witness's | 4.0 s |
| The members' | 5.7 s |
| Both | 1.0 s |

Under heavier load, with nobody's raised, 9,000 epochs took 44 s. Raising the members' side was not built: a replay at the full rate would then take a core from signing, and that cost was not measured.

## Wrong guesses

- A witness that was away across a change of key, with the new `feed.toml`, stopped for good: it could neither jump nor accept the retired key. An old test found that. It now accepts the key of its own newest head.
- Members gave any caller 400 past epochs a second, at which a day's outage takes 36 minutes to replay. The operator's relays are no longer paced.
- `release` first required a signing exchange, which by then included that witnesses confirm. That refused the one command which ends such a stall.
- `--accept-loss` first ended every wait for the files that it named. With a wide range, that gave up files from a relay that was only busy.
- A backup took all files before an expired one for expired. Members hold files before an accepted gap, so once the gap was past their retention no backup got those, and the number never advanced again. It now asks for each file that a member holds.
- Keeping files that a start has no room to write again in memory, in place of exiting, looked better. But a file of a history that was given up could then be written over a true one.

## Not ended

Proofs of epochs before a gap in the summaries can need hashes of trades that nobody has, so [no archive can give them](bugs/archive-refuses-history-before-a-gap.md). Such a gap now takes the operator's word, whose message says so, and `salvage` prints the earlier trades from a backup.

## Also found

- A relay with no depth asked an upstream for its depth twice. If the first answer failed and the second had one, it counted the upstream as no source at all, and took the file for gone. Each source is now asked once, and a pure function judges.
- Of all syncs in the forest, the journal and the exchange, two were repeated after a failure. The forest synced its folder again with the same packs, and now writes new ones. A backup synced the files of an interrupted run, which it already writes again, so that call is gone.
