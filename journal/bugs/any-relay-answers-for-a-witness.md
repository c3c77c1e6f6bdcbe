# Any relay at a witness's address could answer for it

**Found by** a model that read the code, and then reproduced. A stale relay without credentials at that address ended a cold start. With one witness, the leader's call to that address also confirmed trades.

**Cause.** Only a witness's calls to the members were authenticated, and not theirs to it.

**Fix.** A relay signs its newest head, its record of witnesses and whether it is new, together with a challenge. An established witness is heard only under its newest credentials, and the leader no longer calls it for receipts.
Waiting for the witness's own call was rejected, since a new folder makes none.

**Test.** `doubts::custody::no_other_relay_at_its_address_answers_for_a_witness`, which failed before. The stand-ins that answer for an archive at a test's first start now have its credentials.

**Cost.** A new call in place of one that no release had. A witness that runs without its newest credentials holds up a cold start, which `status` says beforehand.
