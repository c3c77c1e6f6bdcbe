# For `promtool test rules`.
rule_files: [exchange-alerts.yml]
evaluation_interval: 10s
tests:
  - name: A restart of the leader, and then of a witness, wakes nobody
    interval: 10s
    input_series:
      - { series: 'up{job="tickproof-exchange",instance="a"}', values: 1x9 0x2 1x400 }
      - { series: 'up{job="tickproof-witness",instance="w"}', values: 1x29 0x2 1x400 }
      - { series: 'tickproof_exchange_epochs_total{job="tickproof-exchange",instance="a"}', values: 0+100x9 stale _x2 1300+100x400 }
      - { series: 'tickproof_exchange_epochs_total{job="tickproof-exchange",instance="b"}', values: 0+100x420 }
      - { series: 'tickproof_exchange_leading{job="tickproof-exchange",instance="a"}', values: 1x9 0x410 }
      - { series: 'tickproof_exchange_waiting{job="tickproof-exchange",instance="a"}', values: 0x12 1x1 0x400 }
      - { series: 'tickproof_exchange_stalled{job="tickproof-exchange",instance="b"}', values: 0x420 }
      - { series: 'tickproof_exchange_lagging_witnesses{job="tickproof-exchange",instance="b"}', values: 0x29 1x3 0x400 }
      - { series: 'tickproof_exchange_slow_writes_total{job="tickproof-exchange",instance="a"}', values: 0x13 20x400 }
      - { series: 'tickproof_exchange_misquoted_epochs_total{job="tickproof-exchange",instance="a"}', values: 0x13 3x400 }
      - { series: 'tickproof_exchange_clock_offset_seconds{job="tickproof-exchange",instance="a"}', values: 0.02x12 NaN 0.02x400 }
      - { series: 'tickproof_feed_missing_files{job="tickproof-witness",instance="w"}', values: 0x32 40x30 0x400 }
      - { series: 'tickproof_feed_missing_files{job="tickproof-relay",instance="r"}', values: 9x420 }
      - { series: 'tickproof_feed_delegation_left_seconds{job="tickproof-exchange",instance="a"}', values: 0 3000000x420 }
    promql_expr_test:
      - expr: count by (alertname, instance) (max_over_time(ALERTS{alertstate="firing"}[65m]))
        eval_time: 65m
        exp_samples: []
  - name: Two witnesses die, which stops trading
    interval: 10s
    input_series:
      - { series: 'up{job="tickproof-witness",instance="v"}', values: 1x5 0x60 }
      - { series: 'up{job="tickproof-witness",instance="w"}', values: 1x5 0x60 }
      - { series: 'tickproof_exchange_epochs_total{job="tickproof-exchange",instance="a"}', values: 0+100x5 500x60 }
      - { series: 'tickproof_exchange_stalled{job="tickproof-exchange",instance="a"}', values: 0x5 1x60 }
      - { series: 'tickproof_exchange_lagging_witnesses{job="tickproof-exchange",instance="a"}', values: 0x5 2x60 }
    promql_expr_test:
      - expr: count by (alertname, instance) (max_over_time(ALERTS{alertstate="firing"}[5m]))
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="WitnessDown",instance="v"}', value: 1 }
          - { labels: '{alertname="WitnessDown",instance="w"}', value: 1 }
          - { labels: '{alertname="FeedHalted"}', value: 1 }
          - { labels: '{alertname="TooFewWitnesses"}', value: 1 }
          - { labels: '{alertname="WitnessLagging"}', value: 1 }
  - name: Each lasting fault names its machine
    interval: 10s
    input_series:
      - { series: 'up{job="tickproof-exchange",instance="down"}', values: 0x420 }
      - { series: 'tickproof_exchange_waiting{job="tickproof-exchange",instance="waiting"}', values: 1x420 }
      - { series: 'tickproof_exchange_leading{job="tickproof-exchange",instance="a"}', values: 0x5 1x5 0x5 1x5 0x5 1x400 }
      - { series: 'tickproof_exchange_slow_writes_total{job="tickproof-exchange",instance="slow"}', values: 0+2x420 }
      - { series: 'tickproof_exchange_clock_offset_seconds{job="tickproof-exchange",instance="early"}', values: -0.2x420 }
      - { series: 'tickproof_exchange_misquoted_epochs_total{job="tickproof-exchange",instance="odd"}', values: 0+100x420 }
      - { series: 'tickproof_feed_missing_files{job="tickproof-witness",instance="lacking"}', values: 3x420 }
      - { series: 'tickproof_feed_delegation_left_seconds{job="tickproof-exchange",instance="a"}', values: 2000000x420 }
    promql_expr_test:
      - expr: count by (alertname, instance) (max_over_time(ALERTS{alertstate="firing"}[65m]))
        eval_time: 65m
        exp_samples:
          - { labels: '{alertname="MemberDown",instance="down"}', value: 1 }
          - { labels: '{alertname="MemberWaiting",instance="waiting"}', value: 1 }
          - { labels: '{alertname="LeaderUnsteady"}', value: 1 }
          - { labels: '{alertname="MemberDiskSlow",instance="slow"}', value: 1 }
          - { labels: '{alertname="MemberClockWrong",instance="early"}', value: 1 }
          - { labels: '{alertname="MemberMisquotes",instance="odd"}', value: 1 }
          - { labels: '{alertname="HistoryMissing",instance="lacking"}', value: 1 }
          - { labels: '{alertname="SigningKeyEnding"}', value: 1 }
  - name: The last days of a key wake somebody
    interval: 10s
    input_series:
      - { series: 'tickproof_feed_delegation_left_seconds{job="tickproof-exchange",instance="a"}', values: 200000x99 }
    promql_expr_test:
      - expr: count by (alertname, instance) (max_over_time(ALERTS{alertstate="firing"}[15m]))
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="SigningKeyEnding"}', value: 1 }
          - { labels: '{alertname="SigningKeyNearlyEnded"}', value: 1 }
