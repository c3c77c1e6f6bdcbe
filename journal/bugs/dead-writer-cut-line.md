# A dead writer's cut line was signed

An independent model tester of the publishing fixes found it. A file that ended in `TIN,1,25` of `TIN,1,2500` was published.

**Cause.** With no writer left, it looked like a finished file with no last line end.

**Fix.** Partial. A full disk, a killed write and the buffers of C, Go and Java all cut a file at a multiple of 4,096 bytes. A last line with no end that stops there is refused, and held back on standard input. That also covers such a writer's pause on another machine.

**Test.** `publish::whole_lines::a_line_that_stops_where_a_dead_writer_s_buffer_did_is_held_back`.

**Left.** A file that was cut elsewhere, as by a broken download, has the same bytes and attributes as one that an editor saved. Any rule gives both the same answer, and the saved one must be published. `a_dead_writer_s_cut_line_is_held_back_although_it_ends_no_block` is expected to fail.

**Cost.** One in 4,096 of the finished files with no last line end needs `--finished`.
