# An archive behind nginx blocked every cold start

**Found by** an independent model tester of backups and restores. `status` passed, and the members said that the running archive did not answer.

**Cause.** The record of own relays dropped the scheme and the path.

**Fix.** It keeps whole addresses, and compares them by endpoint.

**Test.** `own_relays::an_address_keeps_its_scheme_until_the_operator_changes_that`.

**Cost.** None.
