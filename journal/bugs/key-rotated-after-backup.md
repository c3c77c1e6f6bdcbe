# A restore from before a rotation halts until the next one

**Found by** an independent model tester of the whole system, from a known issue. Nothing is lost: the nodes take the history back, and say "run `tickproof keys rotate`".

**Still open, by choice** (`known-issues/key_rotated_after_backup.py`). The later key was only in the lost log, subscribers that have seen it refuse the earlier, and only the root key can make another, which is kept off the nodes.

**Considered.** Relays could carry the wrapped key as they carry revocations. But the key that unwraps it is in every `node.toml` and never changes. Whoever once broke into a member could then read every later signing key
from any relay, and replacing that member and rotating would no longer shut them out. A backup after each rotation avoids the halt.
