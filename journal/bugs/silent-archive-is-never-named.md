# A query that waited for a silent archive never named it

- **Found by** an independent model tester of the known issues.
- **How it showed.** The archive's machine dropped all packets. `query` waited for the 60 s that were watched, and printed only the relays' refusals.
- **Cause.** Only a connection that failed was reported, and not one that the subscriber gave up on. A browser that a full relay's kernel ignored was left untold in the same way.
- **Fix.** Any candidate whose connection brings nothing in its full 5 s gives an `unreachable` event, and the archive always gets that long.
- **Test.** `the_application_is_told_if_it_is_silent` in sim/tests/subscriber/archive.rs.
- **Cost.** A relay that takes over 5 s to send its first byte is reported too.
