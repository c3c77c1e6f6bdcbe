# A resume could take unsigned rows as acknowledged

A model that read the code found it. It was not reproduced.

**Cause.** A resume waited for the epoch of the stream's last acknowledgement, and for nothing if that was erased.

**Fix.** A stream keeps its last. Without one, as from an older snapshot, the resume waits for the open epoch.

**Test.** `the_oldest_acknowledgements_go_first_and_never_a_stream_s_last` covers the first. The second has none.

**Cost.** None.
