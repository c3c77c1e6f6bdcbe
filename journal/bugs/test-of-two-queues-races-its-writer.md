# The test of a relay's two queues raced the relay's writer

- **Found by** CI, on a busy machine.
- **How it showed.** `checkpoints_and_epochs_do_not_wait_in_one_queue` failed in its setup, in 23 of 120 runs that shared one core twelve at a time.
- **Cause.** The test puts a pipe in a file's place to hold a read up. The relay was still writing later pages to that file, and so opened the pipe.
- **Fix.** The test waits for the last page's file. Its assertions are unchanged, and 120 of 120 such runs passed.
- **Wrong guess.** The file was missing while the pipe was made. Closing that gap left 17 of 120 runs failing.
- **Cost.** None.
