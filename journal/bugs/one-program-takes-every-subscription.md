# Open: one program can take every subscription of a `serve`

- **Found by** a model that checked `serve` against its promises.
- **How it showed.** After one address has opened as many different queries as `--max-subscriptions` allows, every other reader of a new query gets 503.
- **Cause.** `serve` has no users, and counts only the total.
- **Fix.** None was built. A share for each address is left to try. It would not help behind the manual's nginx, or on one machine, where all readers have one address.
  There a share within the limit would shut honest readers out, and one beyond it would break the limit. Readers, connections and replays would each need a share too.
- **Test.** `known_issue_one_program_leaves_a_subscription_for_another_machine` in `crates/cli/tests/commands/serve/requests.rs` is expected to fail.
