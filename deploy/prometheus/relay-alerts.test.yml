# For `promtool test rules`.
rule_files: [relay-alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="tickproof-relay",instance="well"}', values: 1x200 }
      - { series: 'up{job="tickproof-relay",instance="down"}', values: 0x200 }
      - { series: 'tickproof_ready{job="tickproof-relay",instance="well"}', values: 0 1x200 }
      - { series: 'tickproof_ready{job="tickproof-relay",instance="late"}', values: 1 0x200 }
      - { series: 'tickproof_relay_faults{job="tickproof-relay",instance="faulty"}', values: 1x200 }
      - { series: 'tickproof_feed_epochs{job="tickproof-relay",instance="well"}', values: 0+600x200 }
      - { series: 'tickproof_feed_epochs{job="tickproof-relay",instance="stopped"}', values: 600x200 }
      - { series: 'tickproof_relay_warnings{job="tickproof-relay",instance="warned"}', values: 1x200 }
      - { series: 'tickproof_relay_disk_free_bytes{job="tickproof-relay",instance="well"}', values: 9000x200 }
      - { series: 'tickproof_relay_disk_free_bytes{job="tickproof-relay",instance="filling"}', values: 9000-10x200 }
      - { series: 'tickproof_relay_delay_seconds{job="tickproof-relay",instance="slow"}', values: 0.1x200 }
      - { series: 'tickproof_relay_seats_used{job="tickproof-relay",instance="well"}', values: 0.5x200 }
      - { series: 'tickproof_relay_seats_used{job="tickproof-relay",instance="full"}', values: 0.95x200 }
      - { series: 'tickproof_relay_capacity_used{job="tickproof-relay",instance="busy"}', values: 0.75x200 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 3h
        exp_samples:
          - { labels: '{alertname="RelayDown",instance="down"}', value: 1 }
          - { labels: '{alertname="RelayNotReady",instance="late"}', value: 1 }
          - { labels: '{alertname="RelayCannotServe",instance="faulty"}', value: 1 }
          - { labels: '{alertname="RelayFeedStopped",instance="stopped"}', value: 1 }
          - { labels: '{alertname="RelayNeedsAttention",instance="warned"}', value: 1 }
          - { labels: '{alertname="RelayDiskFilling",instance="filling"}', value: 1 }
          - { labels: '{alertname="RelayUpdatesLate",instance="slow"}', value: 1 }
          - { labels: '{alertname="RelayNearlyFull",instance="full"}', value: 1 }
          - { labels: '{alertname="RelayNearlyFull",instance="busy"}', value: 1 }
