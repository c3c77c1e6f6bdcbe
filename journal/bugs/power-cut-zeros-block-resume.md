# Zeros in `--acks` blocked the resume

An independent model tester of the clients found it. After a power cut the file was refused as something else, at every try.

**Cause.** Only a torn last line was expected.

**Fix.** The file is cut at its first zeros, if all that follows could be acknowledgements.

**Test.** `a_file_with_a_hole_at_any_byte_is_completed`.

**Cost.** A resume reads the whole file once.
