# Publishing only what the user meant

A signed trade cannot be taken back, so the reader of a file is as much a part of exactness as the verifier. Five ways were found to sign a wrong trade or drop a
right one with exit code 0: a growing file's last line, a dead pipe's last line, a resume that skipped other rows, a first trade taken for the header, and unseen characters in a symbol.

## A last line without its end

| Option | Verdict |
|---|---|
| Never publish one | Most editors and spreadsheets save a file so. Every such user would need a flag |
| Ask the kernel whether someone has the file open for writing | Says nothing on a network share, or between two appends |
| Hold it back and exit 0, with a notice | A finished file under `--stream` would lose its last row in a script that reads only the exit code |
| **Hold it back for pipes and named streams, and exit 3** | Chosen. `--finished` says that it is whole. A plain file must have been left alone for a second, and is refused if it grew while it was checked |

A compressed text that is cut short does not unpack, so it needs neither.

## Resuming

The exchange knew only how many rows a stream had.

| Option | Verdict |
|---|---|
| A hash in a note beside the publisher's file | It is lost with the machine, which is when one resumes. It is also behind the exchange after a crash |
| SHA-256 in the replicated state | Every node would hash every trade once more, and the state of an unfinished hash is no stable format |
| A hash for each batch | The second run cuts its batches elsewhere |
| **Length and CRC-32 of the encoded rows** | Chosen. It does not depend on batches, and the threat is the publisher's own mistake, which passes once in 4 billion |

A node that starts from an old snapshot has no fingerprints, and one that replays the old log has. So they must decide nothing when the log is applied: the leader only
reports them, and the publisher compares. The same goes for the checksums of forgotten streams' names, which let a publisher resume a new file after its 1,024th. I first meant to change
what `Resume` does in the state machine, which would have let an old log replay to other heads.

A quiet pipe was pushed out by 1,024 newer streams. The leader now logs an empty batch for it in time, which old logs already treat as a use and nothing else.

## Symbols

Dropping every invisible character would merge symbols that a venue means to differ, so only padding is dropped and the rest is refused. The first rule refused all joiners and
variation selectors, and with them a symbol with an emoji. They now pass beside a character that they can shape.

## Floats from Python

`0.00031099999999999997` is what a CSV reader or one multiplication leaves of 0.000311. Rounding to 9 decimals would also turn `1 / 3` and a true tenth decimal into trades. Refusing
it would refuse real files. So a float that does not fit is read at the 15 digits that it is sure to hold, and refused if it still does not fit.

On a shared machine a DataFrame of 2 million rows was published at 580,000 a second, and one row a call at 310,000. Both are about the feed's usual rate, so I left the conversion row by row.
