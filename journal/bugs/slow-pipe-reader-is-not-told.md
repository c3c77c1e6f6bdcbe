# A pipe's slow reader was never told

- **Found by** a model that read the manual against the promises.
- **How it showed.** A pipe holds hundreds of results. All were marked fresh, however far behind the reader was.
- **Cause.** `watch` judged only its own delay.
- **Fix.** Partly fixed. A result is not fresh while an earlier one lies unread in the pipe and has grown old, and the reader gets `stale`. Still open: the first 2 s of results, sockets, and the reader's own buffer. A tester's slow Node reader took results of 20 s as fresh, and its Python reader results of 14.7 s.
- **Test.** `a_reader_that_leaves_results_in_the_pipe_is_told_that_it_has_fallen_behind`, and `but_not_one_that_has_left_only_another_programs_line_there`.
- **What failed.** One system call for each wake.
- **Cost.** The first fix looked only before printing, and took another writer's bytes for its own, so three commands on one pipe made a quick reader stale. It now looks twice a second. A pipe of one page was rejected, since a program that waits for the exit before it reads would hang.
- **Since then** [results are held back](results-age-in-a-pipe-or-socket.md), which replaces this fix.
