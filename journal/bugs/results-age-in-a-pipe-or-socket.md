# Results aged in a pipe or a socket, and still said `fresh`

- **Found by** independent model testers of the whole system and of the known issues.
- **How it showed.** A reader of `watch` that stopped found 2 s of old results marked fresh, and a reader of a socket or of `serve` all that its socket could hold. A steadily slow reader got more each time that it emptied the pipe. `query` judged its result before it waited for room.
- **Cause.** The verdict ignored the time that the bytes would wait.
- **Fix.** One `Backlog` serves `watch`, `query` and `serve`. It asks the kernel what is unread: `FIONREAD` for a pipe, `sock_diag` for a TCP peer on the same machine, and `SIOCOUTQ` otherwise. A result is fresh only if its age plus the reader's last wait is within 2 s, and is held back while the reader is later than usual.
- **Test.** cli/tests/commands/lagging.rs, for a pipe, a Unix socket and `serve`, and `a_result_that_waits_for_room_in_a_pipe_is_judged_after_that`.
- **Wrong guess.** Holding back alone. A reader that polls every 1.5 s would then take each result one poll later, at up to 3 s and marked fresh. Hence the usual wait counts, and only a reader that is later than usual is held.
- **What failed.** Holding each result until it was 2 s old. A reader that never read then stayed 2 s behind for good, and two tests showed that `serve` no longer merged its subscription. A hold now ends once the wait so far would cost the result its mark anyway.
- **Not taken.** Reading unread results back out of the pipe. That takes other writers' lines too, loses them in a kill, and does nothing for a socket.
- **Left.** An empty line does not show whether anyone waits at its end, so the first result after a stop is wrong. That is an expected failure in the same file. Nor does anything show another machine's socket, a proxy, or a reader's own buffer.
- **Cost.** A reader that pauses for over a second gets some results marked as not fresh that are. `serve` asks the kernel once for each write to a reader.
