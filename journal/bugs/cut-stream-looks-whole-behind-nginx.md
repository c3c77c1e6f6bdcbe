# Behind nginx, any cut stream looked whole

- **Found by** an independent model tester of `serve`.
- **How it showed.** `serve` was stopped after 5 of 20 parts, and `curl` exited with 0.
- **Cause.** nginx speaks HTTP/1.0 to its upstream, where a closed connection is the end.
- **Fix.** Such a connection is set to be reset when it closes, until the stream has really ended. The kernel does that even after a kill.
- **Test.** `nginx_as_the_manual_sets_it_up_shows_a_cut_and_has_a_browser_try_again` in cli/tests/commands/serve/cuts.rs.
- **Not taken.** `proxy_http_version 1.1` in the manual, which would have left every existing setup exposed.
- **Cost.** A reset can drop events that were still on their way. The reader resumes from its last id.
