# A restore undid a revocation that the 0.2.0 command had made

An independent model tester of the operator's tools found it. With a backup from before the revocation, the revoked file could publish again, and `status` exited with 0.

**Cause.** Relays keep only revocations that the root key has signed, and `operator.toml` only those that it recorded. The 0.2.0 command did neither, and the log drops a revoked publisher's number, so nothing is left to sign afterwards.

**No fix in the code.** The upgrade now ends with a backup, which has those revocations in its log. The README lists the case of an earlier backup.

**Test.** None, since it takes the 0.2.0 program.
