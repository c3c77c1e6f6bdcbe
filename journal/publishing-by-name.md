# Publishing: a name or a hash, and no likeness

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
| **Name a file by its trades, its ignored columns, its length and its bytes** | Chosen. Equal trades and ignored columns are the same file. Equal trades alone, or equal bytes alone, have two readings and are refused |

`--resume` never starts a file that has no name, and nothing starts a stream that has rows. The hash of the bytes was an afterthought: without it, the same file under `--columns ref=`
has other trades and is signed twice. So was the comparison with named streams of the same length, for a file that is published once with `--stream` and once without.

At first only streams of the same length were compared, for fear that one stream of a single row would block every later day that opens with the same trade. That was the wrong way round.
Eight kinds of first run were each followed by four kinds of run with no name, and 14 of the 32 pairs doubled rows. Among them were a named run that was killed and repeated without its name,
and a file that was published at noon and again in the evening. A file is now refused if it begins with all the rows of any stream, which the exchange's hash shows exactly. A false refusal costs a `--stream`, and a doubled trade cannot be undone.
A longer stream can be compared only at rows 1, 2, 4, 8 and so on, and agreeing there is also a refusal. One pass over the file serves all streams, and ends at the first row for an unrelated file.

Six pairs still double. In each, the second run has flags that give other trades, and the first left no hash of the same bytes. The next section has a design that records that hash for named runs.
An empty stream as a marker would need none, but a growing file that is published every minute would push every real stream out of the 1,024 within a day.

## Recording a named file's hash (not built)

A file that was published with `--stream`, and then with no name and flags that give other trades, is signed twice. This design would end that. It comes from reading the code, and has not been run.

**The rule.** The exchange keeps the hash of the bytes of every file that a publisher has opened with `--stream`. A file with one of those hashes cannot start without a name.

1. `Greeting` gains a last field, read with `if_sent`: the eight bytes of hash that end a file's own name, with the top bit set. `publish` sends it only for a regular file with `--stream`.
2. The leader logs it in the `first_unseen_row` of `Command::Open`, or logs 1 if there is none. Neither this release nor 0.3.0 reads that field when it applies the log, so the log keeps its format.
   `open_stream` already logs a copy, and goes on using the publisher's own request.
3. When an opening other than a reconnection is applied, a value with the top bit set, except `u64::MAX`, joins a set under the publisher's name. Earlier logs hold row numbers or `u64::MAX` there, so they add nothing.
   The set decides nothing when the log is applied, so no head changes. Because it is filed by name, it outlasts a revocation and the limit of 1,024 streams.
4. `Ledger::encode` appends the sets after `Records`, and `decode` reads them if bytes remain. Release 0.3.0 reads `Records` with `postcard::from_bytes`, which ignores what follows.
5. `Streams::survey` reports a hash in the set as used. `of_file` already asks about that hash and refuses a used one, but its message must name this cause too.

**The traps.**

- A new field in `Open` or `Command::Open` would make stored logs and a 0.3.0 member's messages unreadable, because neither is the last thing in its message. A new kind of command is unreadable to a 0.3.0 member.
- One hash for each stream, replaced at each opening, is unsound. A stream is opened before its rows are compared, so a refused resume with the wrong file would erase the right file's hash.
  With a set, that mistake only makes the wrong file need a `--stream`.
- A run with no name must send no hash. Otherwise one that died before its first row could not be repeated.
- A growing file adds a hash at each run, so the set needs a bound. At one run a minute, 2^20 hashes last two years and take about 10 MB of each snapshot. Past the bound, every file must need a name.
- A 0.3.0 leader logs no hash, and a 0.3.0 member's snapshot drops the sets. The rule therefore holds only for runs that begin after the last member and the command are upgraded, and members' sets may differ.
- `Streams::forget_all` replaces `Hints`, so the sets must not live there.

**What would remain.** On real processes, with files of two rows, three kinds of first run were each followed by three kinds of run with no name. With the same flags, all nine pairs were refused.
With `--columns ref=`, eight signed the rows again, and the design ends only one of those.

| First run | The same file | The file after it grew | A gzip copy |
|---|---|---|---|
| A file with no name | Refused | Signed again | Signed again |
| A file with `--stream` | Signed again, which the design ends | Signed again | Signed again |
| A pipe | Signed again | Signed again | Signed again |

A program could tell all eight, because the second input begins with the text that the first run read.

- **A grown file or a compressed copy** needs the length and hash of the earlier text after decompression, to compare with the same length of the new text. Both do not fit in the spare field.
- **A pipe and then its file** needs a running length and hash with each batch, because a pipe's text is not known when its stream opens. That changes `Rows`, and so the log's format.
- **A file and then a pipe with no name** is different. When the pipe's first row arrives, a repeat and a new day that opens with the same row are the same input. A program could tell them only by holding rows back.
- **A named run from before the design** left only hashes of its trades. The exchange cannot recover the hash of its bytes from them.

## Where the rule lives

The leader decides before it logs an opening, and applying the log is unchanged. Putting the refusal in the state machine would have been atomic for free, but earlier logs contain
restarts of streams, and would have replayed to other heads.

That leaves a race: the stream is empty when the leader looks, and has rows when the opening is applied. So a start of an existing empty stream is logged as a resume, which keeps
the count, and is refused afterwards if the count is not zero. Both racing runs may then fail, but no row is doubled. Four runs that start together and one resume give 2,000
trades of 2,000. Checking in the client, by resuming and looking at the count, was rejected because a mistaken second run would always stop the first.

Two runs of one file have different streams if one reads a compressed copy or has other flags. Started together, both found no earlier run, and 8 of 10 such races signed every row twice. A run now looks again after it has
opened its stream, and takes over any other that shares a hash, which fails if that has rows. None of 10 races then doubled a row, but in 7 both runs stopped and one had to be repeated.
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
