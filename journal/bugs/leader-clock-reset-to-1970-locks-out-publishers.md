# A clock reset to 1970 kept every publisher out

Found by an independent model tester of the exchange. The leader went on signing over its open links, and refused every new connection.

**Cause.** Certificates start in 1975, and rustls checked that against the machine's clock.

**Fix.** Both ends check against a fixed time in 2001. The log says which certificates are valid. An earlier start date would have missed the certificates already issued.

**Test.** `tls::tests::the_machines_clock_has_no_say_in_a_handshake`, which failed before.

**Cost.** None.
