# What the fixes of 0.3.0 cost on the hot path

Release builds of 0.2.0 and of the fixes ran alternately, three times each, on an otherwise idle machine of 32 cores. Every run is listed, in order.

```sh
tickproof bench workloads/kestrel.toml --wire --server-cores 4 --relays 1 --exchange 1 --duration 13s --subscribers 18000
```

| | 0.2.0 | d559fdd |
|---|---|---|
| Held | 18,000 in each | 18,000 in each |
| Relay's cores | 0.690, 0.608, 0.605 | 0.629, 0.587, 0.605 |
| Acknowledgement p99, ms | 117, 113, 113 | 113, 113, 112 |
| Head p99, ms | 19, 21, 21 | 21, 18, 21 |
| Wait p99, ms | 51, 46, 45 | 47, 45, 46 |
| Relay's memory, MB | 953, 933, 969 | 942, 942, 951 |

No cost shows.
