# For `promtool test rules`.
rule_files: [history-alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'tickproof_feed_disk_left_seconds{instance="steady"}', values: +Inf+0x500 }
      - { series: 'tickproof_feed_disk_left_seconds{instance="filling"}', values: 90000-60x500 }
      - { series: 'tickproof_feed_unkept_seconds{instance="witness"}', values: 60+60x500 }
      - { series: 'tickproof_feed_unkept_seconds{instance="listed"}', values: 0x500 }
    promql_expr_test:
      - expr: count(ALERTS)
        eval_time: 30m
        exp_samples: []
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 400m
        exp_samples:
          - { labels: '{alertname="HistoryFillsDisk",instance="filling"}', value: 1 }
          - { labels: '{alertname="HistoryNotKept"}', value: 1 }
