# `publishers revoke` gave only a TLS error under a leader of 0.2.0

**Found by** reading. That release hangs up on an order that it does not know.

**Fix.** The error says that the members must be upgraded, or the old command used. **Test.** None in the suites, which have no old program; it was tried against one.
