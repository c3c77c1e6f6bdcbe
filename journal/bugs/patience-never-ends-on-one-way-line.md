# `patience_s` never ended a run whose rows could not get through

An independent model tester of publishing found it. On a line that dropped large packets, a run with a patience of 5 s was still silent after 75 s.

**Cause.** Patience was counted only after a lost connection, and the leader's signs of life kept the connection.

**Fix.** Time in which rows wait and the leader acknowledges none counts too. A pause of the publisher's own process does not.

**Test.** `publishing::patience_ends_a_stream_whose_leader_answers_and_gets_no_rows`.

**Cost.** A run now also ends if the leader holds one batch back for the whole patience.
