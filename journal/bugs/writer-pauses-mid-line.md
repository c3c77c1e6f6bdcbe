# A growing file's last line was signed

An independent model tester of the whole system found it. A writer that paused for two seconds within `9102.5` had 91 signed.

**Cause.** A second of rest was the only evidence that a file is finished.

**Fix.** An unterminated last line counts only if the kernel grants a read lease, which it does while nobody has the file open for writing, and the file then stays unchanged for a measured second. Holding back every such line would refuse what most editors save. A dead writer's cut line cannot be told from a finished one, and the lease is blind to other machines and refused on another user's file, so the manual sends those to `--stream`.

**Test.** `publish::whole_lines::a_last_line_without_its_end_counts_only_once_its_writer_has_closed_the_file`.

**Cost.** A second for each file with no last line end.
