# A column is read or ignored by name

This supersedes the lists of headings and words in [publishing-by-name](publishing-by-name.md), [cancel-ignored-beside-action](bugs/cancel-ignored-beside-action.md) and [cancelled-row-in-ignored-column](bugs/cancelled-row-in-ignored-column.md).

## The problem

`publish` ignored the columns that it did not know, and guessed which of them marked a cancel from 25 parts of headings and 9 words. The guess failed both ways.
`X` under `type` was signed as a trade, and `--columns kind=Status --kinds void=Cancelled,regular=Done` was refused for a word that the user had just explained.
Python likewise guessed from a symbol's other floats whether one had been widened from a `float32`, and signed 999999.1 as 999999.125 beside 999999.123.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Longer lists | Each earlier fix made them longer. `X` is a cancel at one venue and a cross at another |
| Refuse unread columns, and keep the lists for the ignored ones | The user's word would be overruled only sometimes, which teaches them to trust it. It also keeps every flag that waives a guess |
| One flag that ignores all other columns | It would stay in a job after the venue adds a column of cancels |
| Refuse each unread column until it is ignored by name | Chosen |

A float is now refused whenever it equals a `float32` that shows as another number. [The bug's entry](bugs/widened-float32-is-signed.md) has how often that is chance.

## Details that took a second thought

- The flag in the refusal has `_` for every character but a letter or digit, and names are compared in that form. So a heading cannot put a quote, a comma or `$(…)` into the user's shell.
- A comma that ends every row makes a column with no heading. Such columns are checked in each row, which also covers a file with no header.
- `--columns action=` used to leave a column headed `action` checked. It does not ignore that column now, or an old job would begin to sign its cancels.
- Python compares names exactly. Compared in any case, the advised `ignore=['Ref']` would have dropped a `ref` beside it too.

## What it costs

Every job with a spare column stops once, with nothing signed, until it gets the flag. A user who copies the flag without reading signs the cancels in that column, also those that the lists used to catch.
A total with an unknown label and no sum to match is still a trade to any reader, and is now a stated assumption.
