# A restore undid a revocation that the 0.2.0 command had made

An independent model tester of the operator's tools found it. With a backup from before the revocation, the revoked file could publish again, and `status` exited with 0.

**Cause.** Relays keep only revocations that the root key has signed, and `operator.toml` only those that it recorded. The 0.2.0 command did neither, and the log drops a revoked publisher's number, so nothing is left to sign afterwards.

**No fix in the code.** If the disks are lost before the members are upgraded, the backup, the relays and `operator.toml` are the same as if nobody had been revoked, and then the publisher must be admitted.
Upgraded members could sign the old command's revocations with the signing key, but that is a second format for the short time until the command is upgraded, and leaves the rest. The upgrade now ends with a backup, which has those revocations in its log. The README lists the case of an earlier backup.

**Test.** `doubts::so_does_one_that_the_command_of_the_release_before_has_made` sends that command's order, and is expected to fail.
