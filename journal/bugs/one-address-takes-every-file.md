# One address took every connection

- **Found by** an independent model tester of the relay.
- **How it showed.** With 4,200 silent connections to a relay of 4,096 files, joiners from elsewhere waited 13 to 31 s.
- **Cause.** Only leases were counted by address.
- **Fix.** Files are too, at accept, by the same rule: an address may hold 16 times what is free. Past that a connection is closed with a Bye for the first 2 s, and then refused.
- **Test.** `one_address_cannot_take_every_file` in relay/tests/relay/shares.rs.
- **Cost.** A lock for each connection. A proxy's leases had the same share already, but its surplus connections after an outage are now closed where they waited for a file.
