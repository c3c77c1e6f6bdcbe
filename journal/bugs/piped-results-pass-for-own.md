# Results that were piped into a cursor's output passed for its own

- **Found by** an independent model tester of the clients' fixes.
- **How it showed.** After a kill, another program appended the very epochs that were due, and the restart skipped them.
- **Cause.** The files looked as after a power cut, with the cursor behind its own output.
- **Fix.** Before each result, `watch` notes in an extended attribute of the output how many it has begun, and the last one's checksum. That is journalled with the file's length, so it is never behind the file, and any more results are another's. If it were behind, results would repeat and none be skipped.
- **Test.** `nor_if_they_came_through_a_pipe_after_the_kill` in cli/tests/commands/outputs.rs, which was an expected failure.
- **After a power cut.** Others' results could still take the place of lost ones, since only the last had a checksum. So could a torn line that other text had ended. The attribute now has 4 bytes for each result since the last sync, and a line counts only if it matches. `nor_if_they_take_the_place_of_results_that_a_power_cut_lost` was the expected failure, and the test after it has the torn line.
- **Left.** File systems without such attributes, which is an expected failure.
- **Cost.** A system call for each result, and a sync after 512, since ext4 keeps a file's attributes in one block. A replay of 12,000 results into a file on ext4 took 0.8 s in a test build, against 0.33 s with one checksum.
