# Resuming a publish, and reading files without guessing

[Publishing by name](publishing-by-name.md) has since replaced the notes and the naming of pipes that are described here.

## What names a run

`publish --resume` must make each row one trade, wherever the last run was cut. The `--acks` file cannot say how
far it got: a row can be committed while its acknowledgement is still on the wire, and the file is optional. The
exchange can, since it counts the rows of each named stream and keeps their latest acknowledgements. That leaves
one choice: the name. These were weighed by what goes wrong, and only the last was built.

| Name | What goes wrong |
|---|---|
| Random, saved beside the file | The note must reach the disk before the first row, and the folder may be read-only. A lost note means silent duplicates |
| The file's path | Tomorrow's `trades.csv` resumes today's, and silently loses its first rows |
| The trades and the `--acks` path | Resuming with another `--acks` silently publishes everything again |
| **A hash of the trades** | An edited file is a new stream, so it would start again. Two runs of one file at once share a name, and the later stops the earlier with an error |

The hash has one silent failure, so two guards cover it. An `--acks` file that lists more rows than the exchange
has is refused. And while a run is unfinished, a note beside `publisher.toml` remembers its name, so that a resume
with other trades is refused. Losing that note loses only the guard. The hash is over parsed trades, so saving the
file again with CRLF changes nothing.

A pipe cannot be hashed in advance. It is named by its `--acks` path, or by `--stream`, or else cannot be resumed
by accident. Its skipped rows are not compared with what was published, which is a known gap.

The test kills `publish` three times, cutting 0, 17 and 3,000 bytes off the acknowledgements, interrupts it, and kills
it together with the leader. Then 60,000 rows must have sequence numbers 1 to 60,000, and a count over the feed must agree.

## Two passes

A bad row must be reported before anything is published, so a file is parsed twice. Keeping the parsed batches
would save the second pass and make memory grow with the file. On a machine at a load of about 42 on 32 cores,
10 million rows (205 MB) took 6.8 to 7.0 s from start to last acknowledgement on three local nodes, and 6.9, 7.1
and 10.8 s with `--acks`. The profile is flat: the CSV parser has 11%, parsing numbers 9%, hashing 4% (of a
`--dry-run`, which also prints). That is over three times the feed's standard rate, so the second pass stays.

## `14,890`

In the B3 futures sample this price is 14.89. In an American export it is 14,890. Reading it wrongly is the worst
outcome, since the trade is then signed and proven for ever.

- *Semicolons mean decimal commas.* True of that sample, but a semicolon file with `1,500` lots would be misread
  by a factor of a thousand, silently.
- *Always ask for a flag.* Safe, but the sample's first row, `4399,000`, has only one reading.
- *Any decimal point in the file makes commas thousands.* The first design. It reads a file that mixes `14.5` and
  `14,890` from two sources as 14,890, so it was tightened before it was written.
- **Each meaning needs its own evidence.** A mark is decimal if some number can be read no other way, and groups
  digits only if some number plainly shows that. Otherwise the error names the line and `--decimal`.

The same rule found three silent misreads that a lenient CSV parser allows. An unquoted `1320,4` in a
comma-separated file shifts the price's fraction into the quantity, so all rows must have one width. Two stray
quotes hide the rows between them in one field. A totals row is a valid trade in a symbol called `Total`.

Of 70 generated respellings of a four-row file, 14 were refused with a line and a cause (such as `$9101.5`, `(37.63)`
and a units row), and the rest gave the clean file's trades or the deliberate change. Symbols are not normalised, so
`Copper` and `COPPER` stay two symbols: venues do tell such names apart.

## On real trades

The 65,335 COMEX gold trades of 9 October 2013 (from QuantConnect's Lean) were published at 6,000 a second to a
cluster whose first relay lied. Two `watch` processes, one joining midway, ran ten queries. All 1,535 results, 1,120 of them
not empty, equalled what SQLite computed from the file and its acknowledgements.
