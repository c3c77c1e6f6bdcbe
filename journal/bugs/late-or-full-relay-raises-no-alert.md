# No alert fired for a relay that lagged the feed, or was at its limit on files

- **Found by** an independent model tester of the operator's tools.
- **How it showed.** With every result stale, or with connections refused, all rules were quiet.
- **Cause.** No metric gave readiness, and "nearly full" looked only at `--max-subscribers`, which is a million by default.
- **Fix.** The gauge `tickproof_ready` has a rule, and "nearly full" also covers connections and load.
- **Test.** deploy/prometheus/relay-alerts.test.yml, which cli/tests/commands/relay.rs runs through `promtool`.
- **Cost.** None.
