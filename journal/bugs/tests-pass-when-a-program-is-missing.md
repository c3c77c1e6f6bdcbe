# Tests passed when a program was missing

- **Found by** an independent model that read the tests.
- **How it showed.** Those of nginx, the alert rules, small disks, real cuts and raw frames printed "skipped" and passed, in CI too, which installed neither nginx nor `promtool`.
- **Cause.** Skipping was meant for developers' machines, and nothing told CI apart.
- **Fix.** `.ci/run` installs those programs and sets `TICKPROOF_SKIP_NOTHING`, under which a skip fails. So does an audit without its faults.
- **Test.** CI itself.
- **Cost.** `.ci/run` needs root on Debian.
