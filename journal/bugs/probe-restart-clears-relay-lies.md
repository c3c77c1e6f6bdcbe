# A restart of the probe ended `RelayLies` after ten minutes

- **Found by** an independent model tester of the operator's tools.
- **How it showed.** In a real Prometheus the alert ended long before its hour.
- **Cause.** It relied on the probe's memory of the lie.
- **Fix.** It also looks back over Prometheus's last hour.
- **Test.** The last case in deploy/prometheus/probe-alerts.test.yml.
- **Cost.** The alert about a relay that has been removed also lasts its hour.
