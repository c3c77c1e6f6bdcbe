# On far paths, `bench` passed a fault that hit nothing

- **Found by** an independent model tester of crowds.
- **How it showed.** A line of 3.5 Mbit/s was narrowed to 100,000, and the run met its goal for displaced subscribers. A cut on separate machines that never happened had passed in the same way.
- **Cause.** One late result counted as the fault's trace, and lossy paths always have some.
- **Fix.** A fault of the line must delay a tenth of those results of its subscribers that are on time around it. One machine and several use the same rule.
- **Test.** `a_fault_stands_out_only_beyond_what_is_late_anyway` in lab/src/bench/recovery.rs.
- **What failed.** A fixed margin over the median. With a disk that took 10 s to sync, all results were late anyway, and three real cuts were called idle.
- **Not taken.** A test with a whole run. A stall of the machine during the fault would fail it now and then.
- **Cost.** A fault that delays under a tenth of results now fails the run.
