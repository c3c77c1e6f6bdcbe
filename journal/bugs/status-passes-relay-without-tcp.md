# `status` passed a relay whose TCP port was blocked

- **Found by** an independent model tester of the operator's tools.
- **How it showed.** It said "ok", although browsers and TLS got nothing there.
- **Cause.** A trial that succeeded erased "no answer", for the sake of web proxies, and it could succeed by datagram.
- **Fix.** A relay that has not answered by connection is tried by connection.
- **Test.** `a_relay_that_takes_only_datagrams_is_warned_of` in cli/tests/commands/status.rs.
- **Cost.** None.
