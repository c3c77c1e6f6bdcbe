# The baseline

Commit `1cced69728050109d3e37f938ba9cbe460b36a05`, tagged `baseline`, is the first at which
`bench workloads/kestrel.toml --subscribers 5000` held every subscriber at 400,000 trades/s.

That run, on a 32-core EPYC with other work at a load of 47 to 66: 5,000 held, none refused, 892,025 results all checked and no
promise broken. Wait p50 34 ms and p99 113 ms, acknowledgement p99 132 ms, first result p99 234 ms. The relay used 0.361 core and
478 MiB. The three runs before it, on older commits at a load of 70 to 160, held nobody.

It is not a naive starting point. It already has the loop for each core and the [flat forest](forest-layout.md), whose own gains are
measured in their own files.
