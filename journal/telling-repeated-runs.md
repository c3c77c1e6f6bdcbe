# Telling a repeated run from a new one

[streams-outlive-the-members](streams-outlive-the-members.md) supersedes the search of restored trades and the rules for unnamed streams.

Five bugs signed a whole input twice. In each, the second run had another identity than the first: a name where there was none, another publisher, an edited beginning, or a name that a restore had lost.

| Option | Outcome |
|---|---|
| Continue a stream that is alike | Not built. Likeness would then skip rows, and a wrong skip loses a trade with exit 0 |
| Refuse a start that is like any stream, unless the names say that they differ | Built, and then removed. See below |
| Name a file's stream by its path | Not built. A copy has another path, and a daily job often has the same one |
| Let only a publisher's first run go without a name | Not built. The second run would be told to give a name, and an edited copy would then be signed again |
| **Require `--stream` always** | Chosen. Python and Rust always did |

## Why likeness failed

It kept samples of each unnamed input, and refused an input that shared one. Every threshold had a case on both sides. Runs of four rows refused 12 of a real day's 24 hourly files, and runs of 16 let one edit double a short file.
One unnamed trade refused every named batch that began with an equal one, and the exception for that doubled short inputs. An independent model tester found seven such regressions.

No threshold can work. `TIN,1,1 / TIN,2,1 / TIN,3,1` after `TIN,1,1 / TIN,20,1 / TIN,3,1` is either a corrected file or a new batch, and only the user knows which.

Requiring a name had been turned down twice, because it stops every plain `publish day.csv`. That cost is now paid: such a command exits with 2 and says what to add.
The samples, the choice of a stream by its hash, and the steps by which two unnamed runs stopped each other are all deleted. A start also takes one commit fewer.

## Where content is still compared

Content only ever refuses, and only where a name cannot speak.

| Case | Why the name says nothing | Who compares |
|---|---|---|
| Another publisher has a stream of this name | Two desks may both use the date, and one job may get another desk's file | The leader, at the first batch |
| An earlier release began a stream with no name | The user never chose that name | The leader, and the command, which also has the text |
| A restore lost the names that were used after the backup | The record is gone | The leader, among the trades that were taken back |

The first is settled by another name. The other two are settled by `--new-trades`. Leaving out `--resume` used to mean that, but it is also what a plain retry looks like.
The flag does nothing beside `--resume`, so it cannot weaken the command that the manual gives to jobs.

The leader spares a named job of 0.4.0 the second check, because it would otherwise start to fail when the members are upgraded, with no flag to go on. The leader still answers the surveys of that release's unnamed runs.
None of this decides anything when the log is applied, so stored logs replay as they ran.
