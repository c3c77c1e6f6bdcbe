# `keys rotate --retire` retired nothing if its output was closed

**Found by** an independent model tester of the operator's tools. The command exited 0, and `feed.toml` still accepted the old key.

**Cause.** It printed before it retired, and a closed pipe ends a command quietly.

**Fix.** It retires first. **Test.** `restores::a_rotation_retires_old_keys_even_if_nobody_reads_its_output` in the command's suite. **Cost.** None.
