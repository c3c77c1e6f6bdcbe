# Behind nginx, a restart of `serve` ended a browser's stream for good

- **Found by** an independent model tester of `serve`.
- **How it showed.** Chromium's `EventSource` closed after one retry.
- **Cause.** nginx answered that retry with 502, which the standard makes final.
- **Fix.** The manual's settings have nginx tell a browser to try again. `serve` is not running at that moment, so only the proxy can.
- **Test.** `nginx_as_the_manual_sets_it_up_shows_a_cut_and_has_a_browser_try_again` in cli/tests/commands/serve/cuts.rs.
- **What failed.** The tester's script has the manual's old settings built in, so it was rerun as a copy with the new ones.
- **Cost.** An existing nginx needs the new lines.
