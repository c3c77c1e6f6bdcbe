# A file that was exported again gave an invented trade

An independent model tester of publishing found it. The half line at the end of a read was signed, and the run could then not be resumed.

**Cause.** The file was compared with what had been checked only after its last row was sent.

**Fix.** The file stays open, and each block of 64 KiB must hash as it did when first read before any of it is parsed. That also holds for a file on standard input.

**Test.** `publish::whole_lines::a_file_that_is_exported_again_during_its_run_gives_only_the_rows_that_were_checked`.

**Cost.** A hash of each block in both passes, in place of a second SHA-256 of the trades. A changed file exits with 2, not 1.
