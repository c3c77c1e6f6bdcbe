# A relay's MTU of 1,460 made subscribers hop and turn stale

- **Found by** an independent model tester of deployments.
- **How it showed.** With no fault, each subscriber whose updates took several datagrams changed relay 12 to 17 times, and waited up to 3.5 s.
- **Cause.** The kernel refuses a whole segmented train if one segment is too long for the interface. The relay took that for a loss on the way. It recognises a narrow path by the short last fragment that arrives, and that never left.
- **Fix.** The port notes the kernel's refusal, and from then on every lease of that thread gets datagrams of 1,200 bytes.
- **Test.** `a_relay_whose_interface_is_narrow_sends_short_datagrams` in relay/tests/relay/datagrams.rs.
- **Cost.** Such a relay loses its first long trains once for each thread, and its long trains have a fifth more packets.
