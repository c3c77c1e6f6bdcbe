# A leader whose log file was on its hung disk did not hand over

Found by an independent model tester of the exchange. Standard error was a file on the data's disk. When that hung, the feed stood for about 20 s beside two healthy members.

**Cause.** Logging was a blocking write on the runtime's threads, and the leader logged that it would hand over before it did.

**Fix.** An exchange node and a relay write their logs from a thread of their own (`tracing-appender`). A relay starts it only after giving up `CAP_NET_RAW`, which threads hold separately.

**Test.** `members::limits::servers_work_although_their_standard_error_is_stuck`, which failed before.

**Cost.** Beyond 16,384 waiting lines, further ones are dropped. A process that is killed or aborts may lose its last lines.
