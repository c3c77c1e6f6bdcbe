# A restore revived a replaced `archive.toml`

**Found by** an independent model tester of the operator's tools.

**Cause.** `archive set` had its own way to issue credentials, which did not record the time.

**Fix.** All commands issue credentials through one function.

**Test.** `status::credentials::the_operators_file_records_when_the_archive_got_new_credentials` in the commands' suite.
