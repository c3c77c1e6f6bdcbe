# Exactly once across the subscriber's own crash

`watch --cursor` synced a draft of the cursor, printed up to 64 events, and renamed the draft. A kill between the last two
repeated the batch, and Python saved only every 100 ms. The manual said so, and the tests and the audit allowed for it. But
the promise is exactly once, so the allowance was taken out. A test that kills `watch` 30 times, each within half a
millisecond of its printing, then found epochs 43, 44, 41, 42 in the output.

Printing and saving are two system calls, so one of them has to be recoverable from the other.

| Option | Why not, or why |
|---|---|
| Save first | Skips where the old order repeats, which is worse |
| Note each result's offset and length before printing it | Exact after a kill. After a power cut the note and the output can each be ahead of the other, unless both are synced for every result |
| `sendfile` into the pipe, with its offset argument in a mapped page of the cursor | The kernel would do both in one call. It needs `unsafe`, and tells only what entered the pipe, not what a reader that died took out of it |
| **Read the output back from a synced mark** | The output is the truth, so a kill and a power cut are one case. One sync of each file a second, where there was one for each batch, before printing it |
| **Let the reader name its place** | The only exact way for a pipe or a library: `--after`, `Cursor`, and `place()` in Python. JavaScript had it already |

Only the last two were built. Three details came from asking how people really restart a command:

- The next run often writes to a new file. So the mark holds the old file's path and a hash of its last 4 KiB, and not just a length.
- `while true; do tickproof watch ...; done > out` hands each run the same descriptor, without append. Cutting a torn line would
  leave its position past the end, and a hole in the file. The position is moved back.
- In plain lines nothing showed where a result of many rows ends, so a torn one could pass for whole. It now begins with `rows=N`.

For a reader that names nothing, the cursor now follows each result by one 20-byte overwrite inside a sector, with no sync and no
rename. That leaves one result in doubt where there were 64, and takes the disk off the path of a live result.
