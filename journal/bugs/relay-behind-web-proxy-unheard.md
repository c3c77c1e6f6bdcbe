# A restore never heard a relay behind a web server

**Found by** two independent model testers, with a proxy that passes only HTTP, and with nginx set up as the manual says. The nodes signed epochs anew, and never learnt of it.

**Cause.** The exchange only dialled a relay's listed address with the feed's own protocol.

**Fix.** It also asks for `Upgrade: tickproof-feed`, by TLS if the relay is listed so (`feed/src/wire/web.rs`), and takes whichever way answers. Heads, checkpoints and files all go that way.
The relay serves only a stranger's calls on such a connection, and does not take it for one from its own machine.

**Test.** `restores::a_restored_exchange_gets_heads_and_files_from_a_relay_behind_a_web_server` in the command's suite.

**Not chosen.** Letting the relay open a connection and serve calls on it would miss relays that are fed by the operator's own, and those without credentials.

**Cost.** An addition to the protocol. A relay behind a web server must be upgraded before a restore can hear it, and the nodes wait for it until then.
