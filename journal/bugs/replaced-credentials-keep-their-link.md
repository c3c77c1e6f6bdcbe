# Replaced credentials kept their open link

**Found by** an independent model tester of the operator's tools.

**Cause.** Open links were ranked again only when the list of relays changed.

**Fix.** They are also ranked again whenever a node learns of newer credentials.

**Test.** `status::credentials::replaced_credentials_lose_their_open_link` in the commands' suite.
