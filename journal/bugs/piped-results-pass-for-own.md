# Results that were piped into a cursor's output passed for its own

- **Found by** an independent model tester of the clients' fixes.
- **How it showed.** After a kill, another program appended the very epochs that were due, and the restart skipped them.
- **Cause.** The files looked as after a power cut, with the cursor behind its own output.
- **Fix.** Before each result, `watch` notes in an extended attribute of the output how many it has begun, and the last one's checksum. That is journalled with the file's length, so it is never behind the file, and any more results are another's. If it were behind, results would repeat and none be skipped.
- **Test.** `nor_if_they_came_through_a_pipe_after_the_kill` in cli/tests/commands/outputs.rs, which was an expected failure.
- **Left.** Results that take the place of ones that a power cut lost, which is now the expected failure, and file systems without such attributes.
- **Cost.** A system call for each result. With the check for an open line, a replay into a file on ext4 took 0.62 s for 50,000 results, against 0.40 to 0.51 s in a release build before.
