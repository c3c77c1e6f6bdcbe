# `--after` saved a false size

- **Found by** an independent model tester of the clients and connectors.
- **How it showed.** Python and JavaScript resumed from that cursor with `expired` 0, where 100 trades had left.
- **Cause.** The size, which `--after` cannot know, was stored as 0, even over the true one.
- **Fix.** The true size is kept for the same result, and otherwise none is stored. Python and JavaScript refuse such a place. Giving the whole window again would repeat trades.
- **Test.** `a_readers_word_keeps_the_size_of_the_same_result_and_invents_none` in client/tests/cursor_file.rs.
- **Cost.** That refusal.
