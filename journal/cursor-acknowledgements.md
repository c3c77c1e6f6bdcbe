# A cursor moves only on an acknowledgement

Rotation is superseded by [outputs-and-failed-syncs](outputs-and-failed-syncs.md).

**The problem.** `watch --cursor` guessed what a pipe's reader had stored, from how empty the pipe was, which signal had come and how long the reader had been idle. It guessed which
lines of a file were its own from checksums, extended attributes and locks. Each mended guess had bred another, and ten tests were expected to fail. The manual advised `| cat` for a slow reader. Behind that,
a reader that stalled and died lost every result that `cat` had read.

## Pipes

| Option | Verdict |
|---|---|
| One result at a time, passed once the pipe is empty (0.3.0) | Reading is not storing. A reader that stored a result and one that died with it make the same system calls |
| The reader writes acknowledgements to a second descriptor | Exact, but every reader needs a protocol, and a shell pipeline cannot do it. Not built |
| `--exec`, one process for each result | Simple, but a replay of 1,000 results costs 1,000 processes and syncs. Not built |
| `--exec`, and the client pauses while the command runs | The next batch is only what a socket has buffered, so a slow command might never catch up. Not built |
| **`--exec` on all that is waiting, while the client goes on** | The batch grows with the command's time, as in a group commit |
| **`--after`** | Exact already. With it, the cursor moves to what it names and no further |

The command's input is a whole file. With a pipe, a killed `watch` would give it an ordinary end of file in the middle of a price.

At first a killed `watch` left its command running beside the next run's, so an old batch could be stored after newer ones.

| Option | Verdict |
|---|---|
| Have the kernel kill the command with its parent | That reaches only the shell, and not the programs that it has started |
| Let the command inherit the cursor's lock | The next run is refused, and a daemon that the command starts holds the cursor for good |
| **The input is a locked file beside the cursor, and the next run waits for that lock** | The lock is taken before the command starts, passes to its children, and ends with them. Daemons let go of their input |

Results that wait for a slow command age where the verifier cannot see them. So a batch judges them again, and adds a `stale` event before the first that has aged.

## Files

Each result ends with a random id of its run, which the cursor stores first. The id comes last, so a line that has it is whole, and that replaces the checksums. It also leaves the columns of plain lines where they were.
The price is that a torn first line has no id. If other text then ends that line with something like a number, the line stays in the file. It does not count, and the result is printed again.

A killed run of 0.3.0 has no ids, so its checksum in the cursor and its extended attribute are still read once. In 40 trials that killed the real 0.3.0 within 20 ms of its first output, the next run gave each result once. Half
had the attributes stripped, and up to half had another program's lines for the very epochs that were due.

A crashed run's file is found by its inode and time of birth, so it may be renamed. If it is gone, a warning was not enough, and the user must now name each query's last result.
A running `watch` at first went on writing to a removed file, and its cursor passed results that nobody could read. It now stops.
In 64 kills around real logrotate (renaming, compressing at once or later, and `copytruncate`), no result was skipped or repeated. None of the 32 renames needed `--after`, and 29 of the other 32 did.

## Measurements

Milliseconds for a whole run that replays history, as the median (and range) of five runs taken in turn. Release builds shared three cores with the relay, on a machine whose load average was 30 to 50, so differences under about 25% mean little.

| Output | 1,000 results of one row, JSON | 40 results of about 5,000 trades, JSON (21 MB) | The same as plain lines |
|---|---|---|---|
| A file, no cursor | 17 (15–35) | 163 (128–171) | 197 (159–221) |
| A file and a cursor, 0.3.0 | 35 (31–46) | 246 (228–268) | 312 (297–350) |
| A file and a cursor, with ids | 29 (22–33) | 171 (166–233) | 195 (144–235) |
| `\| cat` and a cursor, 0.3.0 | 38 (32–55) | 193 (179–250) | 206 (168–211) |
| `--exec cat` and a cursor | 21 (19–23) | 256 (189–309) | 201 (193–202) |
| `--exec 'sleep .2; cat'` | 224 (222–233), one batch | 703 (692–734), three | 736 (703–757), three |

Files became faster because no result is hashed. The ids add 21 bytes to a JSON result, and 12% to these plain lines.

Live, the median time from an epoch's end to the reader was 2.8 to 3.3 ms when printing and 5.8 to 5.9 ms through `--exec cat`, in three runs of 50 results each. The worst results took 11 and 14 ms.
