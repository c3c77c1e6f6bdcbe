# A link as `--acks` changed the stream's name

An independent model tester of publishing found it. The resume was refused.

**Cause.** The first run hashed the link's path, and the next its target's.

**Fix.** `--acks` is created before anything is named.

**Test.** `publish::resuming::a_pipe_whose_acks_are_a_link_to_a_new_file_is_resumed`.

**Cost.** None.
