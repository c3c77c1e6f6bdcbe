# A deployment page that CI follows

**Problem.** The steps to a running feed lay on four pages, and nothing ran them. The systemd steps started no witness, so a feed that followed them never signed an epoch. No unit made backups, and no alert told of a halted exchange.

## Options

| Option | Verdict |
|---|---|
| A test that deploys in its own words | Not built. The page could drift from it, which was the fault |
| Real systemd and sshd in containers | Not built. CI's machine runs no systemd, and has no container images |
| The page's own commands, on machines that are namespaces | Chosen. The first run took 46 s on four cores of a machine at a load average of about 90 |

`deploy/rehearsal/run` cuts the commands out of the page. Each of nine machines has its own network, `/etc` and `/var/lib`, so a file that the page forgets to copy is missing.
Stand-ins replace `ssh`, `scp` and `systemctl`. The last runs `systemd-analyze verify`, and then the unit's own `ExecStart` as its user.
A real Prometheus then scrapes all servers with the shipped configuration, and must have data for each panel and for each series that the exchange's alerts read.

**Not tested.** systemd's confinement, its restarts and the timer are only checked for their syntax. No firewall holds the machines to the page's table of ports. Grafana has not loaded the dashboard.
