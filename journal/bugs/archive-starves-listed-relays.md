# An archive in the topology made members throttle listed relays

**Found by** an independent model tester of the operator's tools. Relays fell over 3 s behind with no fault.

**Cause.** Members counted the archive among the upstreams, and relays did not. So they disagreed about each relay's home.

**Fix.** Members build their upstreams from the feed file's upstreams alone.

**Test.** `upstreams::members_do_not_count_the_archive_among_the_upstreams` in the exchange's suite.
