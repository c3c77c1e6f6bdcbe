# For `promtool test rules`.
rule_files: [relay-alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'tickproof_ready{job="tickproof-relay",instance="well"}', values: 0 1x20 }
      - { series: 'tickproof_ready{job="tickproof-relay",instance="late"}', values: 1 0x20 }
      - { series: 'tickproof_relay_connections{instance="well"}', values: 100x20 }
      - { series: 'tickproof_relay_max_connections{instance="well"}', values: 20000x20 }
      - { series: 'tickproof_relay_connections{instance="full"}', values: 19000x20 }
      - { series: 'tickproof_relay_max_connections{instance="full"}', values: 20000x20 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="RelayNotReady",instance="late"}', value: 1 }
          - { labels: '{alertname="RelayNearlyFull",instance="full"}', value: 1 }
