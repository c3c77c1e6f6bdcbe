# The Python package

## Rust never waits

The usual binding blocks in Rust with the interpreter's lock released and wakes every so often to look for Ctrl-C,
and needs a second bridge for asyncio. Another way is a background thread that fills a queue, but then freshness is
judged when a result is queued, and the promise is about when it is taken. Neither was built.

Here the native part has one call, which polls the Rust client once and never blocks. Its waker writes to a socket
pair. Python waits on that with `poll` or `add_reader`, so Ctrl-C, timeouts and cancellation are Python's own, and the
plain and async forms share everything else.

## Ctrl-C must not eat a result

In a notebook one interrupts a loop and runs it again. A signal that arrives while Rust verifies is raised the moment
that call returns, and its return value is lost: a skipped result. So Rust keeps each event until Python passes back a
count that includes it, and Python counts it in the last statement before `return`, where the interpreter looks for no
signals. The test raises `KeyboardInterrupt` from a CPU timer during a catch-up. With the count moved three lines up,
before the result is built, it fails by losing epoch 0.

## A cursor with no place yet

The place moved only after a result had been dealt with. So a crash during a query's *first* result left an empty
cursor, and the next run started at its own present. This was found by reading, and then shown by a test that resumed
at epoch 5 instead of 4. `watch --cursor` had the same gap. Both now save a query's place before its first result (`503bf2c`).

## Large windows

Every `SELECT *` result offers its whole window. Copying that for each result would cost the window ten times a
second, and one shared mutable window would change results that the application had kept. Trades are appended to
shared blocks of 1,024, and a result is a range of them.

The first version (`52c2ec0`) already made one `Decimal` for each distinct number, and was still the worst gap: a
DataFrame cost five to nine times as much as verifying the step. It appended each cell to a Python list, which NumPy copied
and pandas was left to infer a type for. Making 327,000 named tuples cost four to five times their verification, for which the
suspect was the cycle collector. The second version (`c64dcaa`) pauses that meanwhile, and hands NumPy packed places in a
short list of distinct objects.

Milliseconds of CPU for one result, from `python/benchmarks/results.py`. The versions alternated three times on a
machine at a load of 47 to 68, and each figure is the best of three within its run.

| | First version | Second version |
|---|---|---|
| Sliding window of 34,000 trades, `to_pandas()` | 14.7, 22.6, 11.4 | 5.4, 2.1, 1.9 |
| The same with `floats=True` | 9.7, 10.5, 5.5 | 3.3, 1.4, 1.4 |
| Verifying one of its steps | 2.8, 2.5, 2.2 | 2.9, 1.8, 1.9 |
| First window of 327,000 trades, as `Trade`s | 392, 464, 298 | 122, 106, 87 |
| The same, `to_pandas()` | 176, 288, 145 | 72, 48, 42 |
| Verifying it | 76, 93, 78 | 118, 85, 62 |
| 1,000 VWAPs, `rows` | 1.5, 1.5, 0.69 | 1.2, 1.1, 0.63 |
| Verifying them | 0.63, 0.40, 0.33 | 0.57, 0.53, 0.48 |
| One VWAP, verified and delivered | 0.043, 0.036, 0.025 | 0.047, 0.044, 0.028 |

Verifying did not change, so those rows show the noise. A faster way to print the digits of each `Decimal` was
expected to help the 1,000 rows, and did little beyond that noise. Those rows are now the widest gap, at one to two
times their verification.
