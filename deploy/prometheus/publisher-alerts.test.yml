# For `promtool test rules`.
rule_files: [publisher-alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'tickproof_exchange_allowed_lag_seconds{instance="0"}', values: 1x9 }
      - { series: 'tickproof_exchange_allowed_lag_seconds{instance="1"}', values: 1x9 }
      - { series: 'tickproof_exchange_publisher_lag_seconds{instance="0",publisher="well"}', values: 0.2x9 }
      - { series: 'tickproof_exchange_publisher_lag_seconds{instance="0",publisher="dead"}', values: 0+60x9 }
      - { series: 'tickproof_exchange_publisher_lag_seconds{instance="1",publisher="dead"}', values: 0+60x9 }
    promql_expr_test:
      - expr: count by (alertname, publisher) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="PublisherBehind",publisher="dead"}', value: 1 }
