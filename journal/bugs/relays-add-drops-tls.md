# `relays add` took `tls://` off a listed relay

- **Found by** reading. The upgrade steps say to add any listed relay again, and its bare address replaced the entry, so subscribers sent their queries in the clear.
- **Fix.** A bare address leaves a listed relay as it is.
- **Test.** `changes::adding_a_relay_again_by_its_bare_address_leaves_it_on_tls`.
- **Cost.** To stop using TLS, remove the relay and add it.
