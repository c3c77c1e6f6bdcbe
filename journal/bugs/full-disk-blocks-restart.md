# A node with a full disk could not start, even with the setting that it advised

- **Found by** three independent model testers, of relays, history and the exchange.
- **Cause.** A start writes before anything expires: a relay its newest files again, and a member its snapshot and log.
- **Fix.** A file that cannot be stored again for want of room counts as missing, so the relay starts, and `--max-disk` applies. A member expires what is past `retention_s`, as of its newest sound file, before it opens its log.
- **Test.** `forest/tests/disks.rs`.
- **Cost.** A member with a retention lists its history twice at a start.
