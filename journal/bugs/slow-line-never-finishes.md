# On a slow line `publish` neither finished nor gave up

An independent model tester of publishing found it. It hung up 27 times in a minute, with no row through.

**Cause.** Its own batch delayed the leader's signs of life, and each opening started the patience anew.

**Fix.** The silence allowed doubles after each connection that acknowledged nothing, until all is acknowledged or another node leads. Patience runs on while rows wait. The first test of giving up passed without the fix, because its stalled connections used up the seats.

**Test.** `streams::a_batch_that_silences_its_own_line_gets_through`, and the test after it.

**Cost.** After such false alarms, a frozen leader is left later.
