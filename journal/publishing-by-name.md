# Publishing: a name or a hash, and no likeness

This is the design of release 0.4.0. Every stream now [needs a name](telling-repeated-runs.md).

## The problem

Release 0.3.0 signed wrong trades under its default settings. On real processes, the same command run twice signed 200 trades of 100, a row with `action=cancel` was signed as one more
trade, and a file that was refused for a bad price left 0 of the earlier run's 100 acknowledgements. Its README listed eight more ways.

Most came from two promises that cannot both be kept: that a run without `--resume` always starts, and that `--resume` is always safe, even for a run that never began. The second made
`publish` decide whether an unknown file was new or an edited old one. It sampled rows, compared first rows, kept notes beside `publisher.toml`, and waited for rival runs. Each
threshold had a case on both sides of it: an edited file that was published again, and an honest new day that was refused. Cut lines (a sleep, a lease, multiples of 4,096) and
totals (sums within 2%) were guessed in the same way.

## Which run is this?

| Option | Outcome |
|---|---|
| Keep tuning likeness | This is 0.3.0. Its tests of known issues show failures in both directions |
| Require `--stream` always | Not built. It is the simplest rule, but it breaks every plain `publish day.csv`, which is safe |
| Name a file by its trades alone | Not built. Two days with one equal trade and different ids would be one stream, so `--resume` would skip the second day and exit with 0 |
| **Name a file by its trades, its ignored columns, its length and its bytes** | Chosen, and the bytes later dropped. Equal trades and ignored columns are the same file. Equal trades alone, or equal bytes alone, have two readings and are refused |

`--resume` never starts a file that has no name, and nothing starts a stream that has rows. The hash of the bytes was an afterthought: without it, the same file under `--columns ref=`
has other trades and is signed twice. So was the comparison with named streams of the same length, for a file that is published once with `--stream` and once without.

At first only streams of the same length were compared, for fear that one stream of a single row would block every later day that opens with the same trade. That was the wrong way round.
Eight kinds of first run were each followed by four kinds of run with no name, and 14 of the 32 pairs doubled rows. Among them were a named run that was killed and repeated without its name,
and a file that was published at noon and again in the evening. A file is now refused if it begins with all the rows of any stream, which the exchange's hash shows exactly. A false refusal costs a `--stream`, and a doubled trade cannot be undone.
A longer stream can be compared only at rows 1, 2, 4, 8 and so on, and agreeing there is also a refusal. One pass over the file serves all streams, and ends at the first row for an unrelated file.

Six pairs still doubled. In each, the second run had flags that give other trades, and the first left no hash of the same bytes. The rule in the next section ended them, and replaced the hash of the bytes.

## Refusing by beginnings

With `--columns ref=` on the second run, eight of nine pairs signed the rows again: a file, a named file or a pipe, followed by the same file, the grown file or a gzip copy. So did the first rows of a longer file, and any pipe with no name.
All of these second inputs begin with the text that the first run read.

**The rule.** Just before its first new row, every run of the command has the exchange record its *beginnings*: checksums of its first 1, 2, 4 and 8 rows, once as text and once as trades.
A run with no name that is not a resume by exact hash is refused if either agrees with a recorded one, or with any stream's trades, as far as the shorter reaches. Likeness only refuses, and never skips a row.

| Option | Outcome |
|---|---|
| Record a hash of a named file's bytes | Not built. It ends one of the eight pairs |
| Record a running hash of the text with each batch | Not built. It changes the log's format, and a file that is cut short still cannot be compared at its last row |
| An empty stream as a marker | Not built. A file that is published every minute would push every real stream out of the 1,024 within a day |
| The first row alone | Not built. Without ids or times, 250 days whose first trades take 3,000 values would give about ten equal pairs |
| Record it when the stream opens | Not built. A pipe could not open before its first row, and a resume with the wrong file would mark that file |
| **Up to eight rows, recorded just before the first new row** | Chosen. Four kinds of first run, each followed by seven forms of the input under two sets of flags, are all refused |

- **The text must not depend on any flag.** It is taken after decompression, and leaves out the header, the quotes and each field that is not ASCII, since `--encoding` changes such a field.
  Leaving out only the bytes that are not ASCII would not do, because the second byte of a Shift JIS character can be a letter. A last line with no end may grow, so it counts only if it is the only row.
- **The log keeps its format.** A member of 0.3.0 cannot read a new kind of entry or a new field, and members are upgraded one at a time. A survey already logged a reconnection that changes nothing, so that entry now carries the beginnings, marked by row 0.
  They decide nothing when the log is applied, and go at the end of a snapshot. A member that still runs 0.3.0 does not keep them, so the rule covers runs that begin after the last member's upgrade.
- **They are filed by the publisher's name and never removed,** so they outlast a revocation and the limit of 1,024 streams. Past 2^19 of them, every input needs a name.
- **The cost** is one more connection and commit before the first row of a named run or a pipe. A file with no name paid that already. New trades that begin alike need a `--stream`.
  In three turns on a machine with a load of 95, a pipe of 100 rows took 0.1 s with either release's command, and one of a million took 1.24 to 1.96 s with 0.3.0's and 1.34 to 1.61 s now.
- **Small batches pay most.** Of 120 pipes with no name, each of one to four random trades over 2 symbols, 11 prices and 4 sizes, 29 were refused, with or without an ignored column of times. With a `ref`, none was.
  Letting short inputs or other ignored fields through was not built, because a retried batch, or one exported again with a new timestamp, would then be signed twice.
- **A pipe after a restore** at first still started, although a file was refused because the records may be lost. Both are now refused.
- **Races.** A file, its gzip copy and a pipe, each with other flags, were started together 20 times, and each time gave 500 trades of 500. In 5, no run exited with 0, because the one that sent the rows was taken over.
- **A wrong guess** was that the comparison of whole streams could go. Streams of 0.2.0 have only a checksum of all their rows, so it stays for them. Release 0.3.0 put a hash of the text into its files' names, which is now read too.

## Where the rule lives

The leader decides before it logs an opening, and applying the log is unchanged. Putting the refusal in the state machine would have been atomic for free, but earlier logs contain
restarts of streams, and would have replayed to other heads.

That leaves a race: the stream is empty when the leader looks, and has rows when the opening is applied. So a start of an existing empty stream is logged as a resume, which keeps
the count, and is refused afterwards if the count is not zero. Both racing runs may then fail, but no row is doubled. Four runs that start together and one resume give 2,000
trades of 2,000. Checking in the client, by resuming and looking at the count, was rejected because a mistaken second run would always stop the first.

Two runs of one file have different streams if one reads a compressed copy or has other flags. Started together, both found no earlier run, and 8 of 10 such races signed every row twice. A run now looks again after it has
opened its stream, and takes over any other that begins alike, which fails if that has rows. None of 10 races then doubled a row, but in 7 both runs stopped and one had to be repeated.
Creating `--acks` late had a race too: a resumed run repeated the lines that another had written since it looked (10 of 12 trials, and none now that it skips them).

A restore used to erase the names of streams with their counts. It now keeps the names, since a name in the backup was certainly used.

## Rows with two readings

- **Totals.** Looking for labels only in the symbol, or only at the end of other fields, would let `Total SA` pass in a column of company names. It would also sign `TIN,16,8,Total buys`, which
  0.3.0 refused by its sum. So every field counts. That also refused a counterparty `Total Gas` and a product `Total Return Swap`, which would stop a live pipe, and whose only remedy turns the whole check off.
  Letting such a name pass beside a row's own symbol was tried and undone: it signed `Total Amount,TIN,11.5,4`, which 0.3.0 refused.
- **A quoted last field** looked whole, and is for a number. It is not for text: `"12"` can go on as `"12"" bar"`. A test cuts 13 kinds of row at every byte.
- **The cost.** A finished file that ends in a number or a ref with no line end now needs `--finished`. Of 143 generated respellings of two small files, that was the one ordinary form refused, and none
  was misread. Six files of real trades (COMEX, two of B3, Gemini, Bitstamp and NYSE) read exactly as before.

## Python's checksums

Deleting the per-row checksums in `publisher.rows` would have been simplest, with `flush()` raising whenever it comes among a resumed stream's published rows. But a loop that sends and flushes
each chunk would then never resume. They stay, and `flush()` raises only where they cannot vouch for the rows.

They were also much of Python's cost. With the folder made unwritable, 0.3.0 took 0.65 to 0.89 s of CPU for a frame of a million rows, against 1.10 to 1.58 s with it. Each row was encoded again
into a buffer of its own, and each `send` made two system calls. The checksums are now taken from the batch's bytes, once for each batch, and their cost is within the noise (0.61 to 0.73 s with
them, and 0.65 to 0.75 s without). The rest of the gain, which was not measured change by change, comes from reading floats and integers without writing them out, from computing no sums, and from a short path for plain
tuples and dicts.

## Times

Each release ran three times in turn, with one member, one relay and the client on three cores of a 32-core machine whose load was about 60. Symbols followed a Zipf law. Ranges cover all runs.

| Input | 0.3.0, seconds | Now | 0.3.0, client's CPU | Now |
|---|---|---|---|---|
| Command, 100 rows | 0.09 to 0.10 | 0.09 to 0.11 | 0.008 to 0.015 | 0.013 to 0.014 |
| Command, 2 million rows | 3.56 to 4.51 | 3.17 to 3.51 | 2.97 to 3.05 | 2.20 to 2.48 |
| The same, resumed with nothing new | 2.61 to 3.48 | 1.74 to 1.91 | 2.60 to 3.05 | 1.72 to 1.82 |
| Pipe, 2 million rows | 2.51 to 3.18 | 2.31 to 2.49 | 1.42 to 1.59 | 1.17 to 1.28 |
| Python, a frame of 100 | 0.05 to 0.11 | 0.02 to 0.12 | 0.005 to 0.007 | 0.005 to 0.006 |
| Python, a frame of a million | 2.03 to 2.60 | 1.31 to 1.87 | 1.10 to 1.58 | 0.61 to 0.73 |
| Python, a million tuples | 2.51 to 3.11 | 1.05 to 1.28 | 1.64 to 2.35 | 0.39 to 0.69 |
| Python, 300,000 dicts | 1.04 to 1.58 | 0.46 to 0.87 | 0.82 to 1.19 | 0.26 to 0.52 |
| Python, 100,000 sends of one row | 0.65 to 1.05 | 0.38 to 0.56 | 0.56 to 0.79 | 0.30 to 0.44 |

Python's tuples were the worst gap, at about twice a pipe's time for each row, and now match it. Small inputs wait for one epoch. A file still costs about twice a pipe's CPU, because it is read once to be checked and once to be sent.
