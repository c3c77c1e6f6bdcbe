# A client owns its file, and writes again what a sync may have dropped

This supersedes the search for copies in [cursor-acknowledgements](cursor-acknowledgements.md), and the entries in `bugs/` on `copytruncate`.

## Rotation

**The problem.** After a `copytruncate`, `watch` searched the folder for the copy. A copy, a backup and a log that follows the output look alike, so each mend needed another guess, and three cases were still open.

| Option | Outcome |
|---|---|
| More guesses | The open cases have the same bytes as cases that need the opposite action |
| Open the name again whenever it leads to another file | It races with logrotate's `create`, which moves aside a file that it finds there. Not built |
| Close the client at SIGHUP and start anew | Every `SELECT *` would repeat its window, and `--count` would be lost. Not built |
| **`--output`, opened again at SIGHUP** | Chosen. The file takes the place of standard output, so there is one path for it and for `>>` |

At the signal the cursor is first saved as after a clean end, and then marks the new file. So a crash needs only the one file that the cursor names. A renamed file is still found by its inode, which is no guess.

A mark of an empty file matches an emptied one, so the first result in each file is marked at once. A kill just between the two, followed by a truncation, looks like a power cut, and that result comes again.

**A wrong guess.** Refusing a file that is not in append mode is not enough. systemd gives errors the same descriptor, so the refusal itself would overwrite the first result, as would an error in the flags. Every command now first moves both streams to the end of their files.

## Failed syncs

Linux marks pages clean when their write fails, and reports that once. Every sync in the clients was checked.

| File | The mistake | Now |
|---|---|---|
| A recording, in a library | The next call synced again. The cursor's file also synced it, through a handle of its own | Both share one writer, which keeps the up to 4 MiB since the last good sync and writes them again |
| A recording, the output and `--acks`, in the next run | The command stopped, but the next run read the bytes from the cache, synced, and went on | That run writes the unsynced end over itself before it syncs. `--acks` is synced at least every 16 MiB, which bounds that end |
| A cursor | None: it is replaced whole after any error | |
| JavaScript | None: it writes no file | |

Dropping the cache with `posix_fadvise` would need no write, but it is only advice, and only on some systems. Cutting the file at the failure does not help if the process is killed first.
An output that this process may only append to cannot be written again, and keeps the old risk.

## `serve`'s seats

A fixed share for each address would leave most seats empty behind a proxy. Taking seats back from the heaviest address wastes none, but cuts streams that others share.
So an address gets a seat while it holds fewer than three times the free ones: of 2,000, three greedy addresses get 1,500, 375 and 94.
