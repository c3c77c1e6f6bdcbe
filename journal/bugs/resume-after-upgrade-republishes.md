# `--resume` after the upgrade repeated a file

An independent model tester of upgrades found it. A finished file with a byte-order mark before a symbol was published again.

**Cause.** Cleaning symbols changed the hash that names the stream.

**Fix.** A resume also looks for the names that both earlier versions gave the file.

**Test.** `publish::resuming::streams_that_earlier_versions_named_are_resumed`.

**Cost.** A second hash, only for files whose symbols need cleaning.
