# A folder reads only files of its own history

## The problem

A stored file was known only by its page number. Members kept a list of files to check after a leap, but they read those files meanwhile, and relays kept no list. So files of a history that was given up were signed over, filled gaps, and aborted relays.

## The rule

A folder records the stints of the history that its files are of. When its forest starts at, jumps to or builds a head with other stints, every file from the branch's page on is *set aside*.
The record can be older than the files, so those that a chain of hashes links to that head are spared.
A file that is set aside is simply missing. Inventories, gaps, backups, amendments and proofs therefore need no check of their own, and the list that members kept is gone.
The filler tries the folder's own copy before any other node's, through the same check as a fetched file.

Two more cases use the same state:

- **A hash contradicts a file.** Histories of earlier releases can part with no stint. So a start checks the newest page against the head, an imported page checks the two files that it proves, and the scrub checks every file. Each true page then exposes the false one before it.
- **A fetched file may not have reached the disk.** The record lists files before they are fetched, and drops them once they are synced.

## Options

| Option | Outcome |
|---|---|
| Set aside every file at every jump, and prove them all by hashes | Not built. Nothing proves a file before a gap, so an archive would hide all its past days, and a plain restart would reread them |
| Take the branch from the timeline's delegation | Not built. It is only an upper bound after a history is taken back, it is 0 after a noted fork, and a rollback has none |
| Take the folder's history from its `checkpoint` | Only for folders of earlier releases. The checkpoint is stored later than the files that are fetched after a jump, and a backup has none |
| Delete the files | Not built. They may be the last copy. A relay links them into `given-up-EPOCH` first |

## What it costs

- One more small file in each folder. It is synced when a stint begins, and with each batch of fetched files.
- The scrub hashes what it reads, at 4 MiB/s.
- A backup of an earlier release has no record. Its files beyond its log count only once a hash proves them.
- Where two histories of an earlier release part with no stint, false files before a gap are not found.
