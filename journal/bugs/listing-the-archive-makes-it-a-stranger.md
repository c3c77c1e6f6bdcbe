# Listing the archive made it a stranger

**Found by** an independent model tester of the operator's tools.

**Cause.** `relays add --out` issued a company's credentials for any address, and those replaced the archive's.

**Fix.** It refuses the address of the archive or of another relay of the operator's, before it changes anything. So does `relays issue`, unless it has `--own`, which keeps the rank.

**Test.** `status::credentials::the_archive_gets_no_other_relays_credentials` in the commands' suite.
