# One fast clock at a restore let that log outrank the next restore's

- **Found by** an independent model's reading of newer-backup-breaks-member.md.
- **How it showed.** All were restored while one clock was an hour fast, and then again from the same backup. A member that came back with a log from in between was elected, without five acknowledged trades, and the other two panicked in Raft.
- **Cause.** Each node numbered the new generation by its own clock, and the highest number won. So the later restore had the lower one.
- **Fix.** It is numbered by exchange time, which a majority's clocks have reached.
- **Test.** `clocks::a_fast_clock_numbers_no_generation`, which failed before.
- **A bug in the fix,** found by an independent model tester. The wait for the time never surveyed again, so a node that was restored from before a replacement waited for ever for the clocks of replaced members.
  It now finds a new floor after each try. `successors::members_that_wait_for_the_time_go_on_surveying` failed before.
- **Cost.** A node in doubt that finds no running majority reads the members' clocks before it takes part, and waits while no majority agrees. Nothing could be signed then anyway.
