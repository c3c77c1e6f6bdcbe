# A subscriber's only relay could end its query

- **Found by** an independent tester of the whole system, a model.
- **How it showed.** A lying relay said that the history was gone, and `watch` exited with 1.
- **Cause.** A relay cannot prove that it lacks history or room, so a false refusal has the same bytes as a true one.
- **Fix.** An only relay no longer ends a query that has had a result on time. The client reports each refusal, turns stale and keeps asking. A new query still ends, which is among the things that no program can tell. A client that never believed its only relay would wait for ever on every true refusal, where 0.2.0 promises an error. One that asked again for a while would still end for a relay that goes on lying. Ending is loud and loses nothing: a cursor keeps the place, and the same relay could as well stay silent.
- **Why no wait helps.** Take any rule that ends a query after true refusals for some time. A liar sends the same bytes for that time, and the rule ends it too. So a rule either lets a liar end a query or ends none. The client could overrule `invalid`, having parsed the query itself, but the liar would say `over_limit`, which depends on a setting that only the relay knows.
- **Test.** audit/scenes/passing/lone_relay_ends_no_live_query.py, and `an_only_relay_can_refuse_a_new_query_but_not_end_a_live_one` in the simulator.
- **Cost.** A live query that its only relay truly refuses stays stale, and does not end. That is the second rule in the last table, chosen because a stale query loses nothing and goes on by itself.

Having just been served does not show a refusal to be false. For each reason that ends a query, an honest relay can give it straight after a result. A liar sends the same bytes at the same times.

| Reason | The honest run |
|---|---|
| `history_gone` | The relay has restarted with a shorter retention or an empty disk, and lacks the start of the window |
| `invalid` | The feed has had its first amendment, and the client is too old to verify it. Or the relay was put back to a release that lacks the query's syntax |
| `over_limit` | One step has outgrown a frame, or the relay has restarted with a lower limit |
| `unauthorized` | The subscriber's token was withdrawn |

In the honest run the application must be told that waiting will not help, and in the other it should wait. Overruling only some of the four would hang those honest runs, and the liar would pick another.

A second reader tried three ways round that argument.

| Rule | Why it fails |
|---|---|
| A relay's word is only ever reported, and ends nothing | `watch` and `query` promise to exit with 1 when every relay refuses for good. With one relay, that promise and this bug describe the same bytes |
| Only a query that has had no result ends | A lone liar then refuses from the start. And a running query whose history has truly expired would never end |
| The refusal must be repeated for some seconds | Every true refusal comes that much later, and a liar only lies for longer |
