# An archive behind nginx blocked every cold start

**Found by** an independent model tester of backups and restores. `status` passed, and the members said that the running archive did not answer.

**Cause.** The record of own relays dropped the scheme and the path.

**Fix.** It keeps whole addresses, and compares them by endpoint.

**Test.** `own_relays::an_address_keeps_its_scheme_until_the_operator_changes_that`.

**Cost.** None.

## The same mistake in three more places

An independent model tester of recoveries found that the scheme was also lost for a topology's archive, by `relays issue --own`, and for an archive that 0.4.0 had set. Each halted a cold start.
The first two now keep it. For the third, any command that hands the members the operator's record, such as `backup`, adds the spelling of `feed.toml`. Until then an upgraded feed's cold start needs `recover`.
A tester of that fix showed that a topology's archive could then never drop its scheme, so a change now replaces that spelling too.

The tests are `doubts::custody::an_archive_that_init_names_is_called_as_it_is_spelt` and `status::credentials::members_learn_the_scheme_by_which_to_call_an_own_relay`. An own relay with a scheme is awaited even before it has run, since its credentials cannot tell the members how to call it.
