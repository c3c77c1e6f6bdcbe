# The main figures of a report, on one line: tickproof bench ... --json | jq -cf workloads/summary.jq
{
  held, subscribers, refused, unserved, behind, owed, stale, on_time, late_seconds, limited_by,
  wait_p99: [.groups[].judged_wait_ms.p99],
  unqueued_wait_p99: [.groups[].unqueued_wait_ms.p99 | values],
  first_result_p99: .first_result_ms.p99,
  added_query_p99: .added_query_ms.p99,
  failover_p99: .failover_wait_ms.p99,
  recovery_ms: [.faults[].recovery_ms],
  on_time_after_ms: [.faults[].on_time_after_ms],
  goals_missed: [.goals[]? | select(.met | not) | "\(.what): \(.measured)"],
  others_on_time: ([.faults[].others_on_time | values] | min),
  cores: .relay_cpu_cores,
  cores_at_first: (.relay_cpu_cores_by_second[:5] | sort | .[2]),
  provisioned: .relay_cores_provisioned,
  per_core: .subscribers_per_core,
  rss_mb: .relay_rss_mb,
  bytes: .bytes_per_subscriber_second,
  packets_up: [.packets_to_relays | values | .steady, .peak],
  packets_down: [.packets_to_subscribers | values | .steady, .peak],
  failures
}
| with_entries(select(.value != null and .value != []))
