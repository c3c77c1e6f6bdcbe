# Telling a repeated run from a new one

Five bugs signed a whole input twice. In each, the second run had another identity than the first: a name where there was none, another publisher, an edited beginning, or a name that a restore had lost.

| Option | Outcome |
|---|---|
| Require `--stream` always | Not built. It stops every plain `publish day.csv` that follows the manual of 0.4.0. It also leaves the doubling by a new publisher and after a restore, and the step of adding a name would itself need the comparison with unnamed streams |
| Continue a stream that is alike | Not built. Likeness would then skip rows, and a wrong skip loses a trade with exit 0 |
| **Refuse a start that is like any stream, unless the names say that they differ** | Chosen. Two different names from the user say so, and so does a name without `--resume` |

The rule is in the leader, at a stream's first batch (`ingest/first_rows.rs` and `ledger/repeats.rs`), so it holds for every client. It decides nothing when the log is applied, so stored logs replay as they ran.
Its new state goes at the end of a snapshot and of the entry that records an input, where release 0.4.0 ignores it.

The command adds what only it knows, which is the text and a sample of the whole file. Its order is in `publish/opening.rs`: whatever can refuse a run comes before the stream is opened.
