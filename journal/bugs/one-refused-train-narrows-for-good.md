# One refused train made a relay send short datagrams until it restarted

- **Found by** a model that read the fix for [narrow interfaces](narrow-interface-loses-trains.md). No release had it.
- **How it showed.** It was not seen in a running relay. Long trains would have had a fifth more packets.
- **Cause.** One `EMSGSIZE` or `EINVAL` set a flag that nothing cleared. An interface can be widened, and `EINVAL` has other causes.
- **Fix.** The port forgets the refusal after ten minutes. Leases that were served meanwhile keep their short datagrams.
- **Test.** `one_refused_train_does_not_make_an_interface_narrow_for_good` in udp/src/batch.rs.
- **Cost.** On an interface that is really narrow, each thread loses a new lease's long train once in ten minutes.
