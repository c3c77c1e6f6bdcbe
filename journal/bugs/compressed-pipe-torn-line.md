# A cut line in a compressed pipe was signed

An independent model tester of publishing found it. `engine | gzip | publish` signed 25 for 2500 when the engine died.

**Cause.** Compression was taken to prove a text whole. It proves only the archive whole.

**Fix.** Compression says nothing about the last line.

**Test.** `publish::whole_lines::a_cut_line_that_was_packed_whole_is_held_back`.

**Cost.** A packed pipe or named stream with no last line end exits with 3, unless `--finished`.
