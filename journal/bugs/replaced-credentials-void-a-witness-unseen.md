# New credentials voided a running witness's word, and `status` showed it as ok

**Found by** an independent model tester of the wait for witnesses, who also saw `publish` wait for 120 s without a word.

**Cause.** The witness's row showed only what it said of itself. The publisher gave the exchange's reason only when its patience ended.

**Fix.** `status --operator` has each established witness prove its credentials, and compares them with `operator.toml`. A publisher logs the reason once it has waited for 2 s.

**Not chosen.** Letting the old credentials count until the new ones are used. The members cannot tell a routine change from one after a leak, and leaked credentials could confirm trades that nobody holds.

**Test.** `status::credentials::replaced_credentials_lose_their_open_link` in the commands' suite checks both messages.

**Cost.** One more call to each witness in `status`.
