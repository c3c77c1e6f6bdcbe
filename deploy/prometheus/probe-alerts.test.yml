# For `promtool test rules`.
rule_files: [probe-alerts.yml]
evaluation_interval: 30s
tests:
  - name: Each bad relay is named, and so is a company with more bad relays than good
    interval: 30s
    input_series:
      - { series: 'up{job="tickproof-probe",instance="a"}', values: 1x200 }
      - { series: 'tickproof_ready{job="tickproof-probe",instance="a"}', values: 1x200 }
      - { series: 'tickproof_probe_epochs_total{instance="a",relay="well",company="good",transport="tcp",outcome="on_time"}', values: 0+300x200 }
      - { series: 'tickproof_probe_epochs_total{instance="a",relay="well",company="good",transport="tcp",outcome="late"}', values: 0+3x200 }
      - { series: 'tickproof_probe_epochs_total{instance="a",relay="restarted",company="good",transport="tcp",outcome="on_time"}', values: 0+300x20 6000x3 6300+300x100 }
      - { series: 'tickproof_probe_epochs_total{instance="a",relay="restarted",company="good",transport="tcp",outcome="unreachable"}', values: 0x20 300+300x3 1200x100 }
      - { series: 'tickproof_probe_epochs_total{instance="a",relay="no-tcp",company="good",transport="auto",outcome="on_time"}', values: 0+300x200 }
      - { series: 'tickproof_probe_epochs_total{instance="a",relay="no-tcp",company="good",transport="auto",outcome="late"}', values: 0x200 }
      - { series: 'tickproof_probe_epochs_total{instance="a",relay="no-tcp",company="good",transport="tcp",outcome="unreachable"}', values: 0+300x200 }
      - { series: 'tickproof_probe_epochs_total{instance="a",relay="ws://odd/\"}",company="bad",transport="tcp",outcome="on_time"}', values: 0+276x200 }
      - { series: 'tickproof_probe_epochs_total{instance="a",relay="ws://odd/\"}",company="bad",transport="tcp",outcome="late"}', values: 0+10x200 }
      - { series: 'tickproof_probe_epochs_total{instance="a",relay="ws://odd/\"}",company="bad",transport="tcp",outcome="refused"}', values: 0+14x200 }
      - { series: 'tickproof_probe_epochs_total{instance="a",relay="liar",company="bad",transport="tcp",outcome="on_time"}', values: 0+300x200 }
      - { series: 'tickproof_probe_false_proof_age_seconds{instance="a",relay="liar",company="bad"}', values: 0+30x200 }
      - { series: 'tickproof_probe_rejections_total{instance="a",relay="garbled",reason="malformed"}', values: 0+5x200 }
    promql_expr_test:
      - expr: count by (alertname, instance, relay, company) (max_over_time(ALERTS{alertstate="firing"}[1h]))
        eval_time: 40m
        exp_samples:
          - { labels: '{alertname="RelayFailing",relay="no-tcp",company="good"}', value: 1 }
          - { labels: '{alertname="RelayFailing",relay="ws://odd/\"}",company="bad"}', value: 1 }
          - { labels: '{alertname="RelayLies",relay="liar",company="bad"}', value: 1 }
          - { labels: '{alertname="RelayUnverifiable",relay="garbled"}', value: 1 }
          - { labels: '{alertname="CompanyFailing",company="bad"}', value: 1 }
      - expr: count by (alertname, instance, relay, company) (ALERTS{alertname=~"RelayLies|CompanyFailing"})
        eval_time: 70m
        exp_samples: []
    alert_rule_test:
      - alertname: RelayFailing
        eval_time: 40m
        exp_alerts:
          - exp_labels: { severity: ticket, relay: no-tcp, company: good }
            exp_annotations: { summary: no-tcp fails in 100% of epochs. The commonest outcome is unreachable }
          - exp_labels: { severity: ticket, relay: 'ws://odd/"}', company: bad }
            exp_annotations: { summary: 'ws://odd/"} fails in 8% of epochs. The commonest outcome is refused' }
  - name: A halt, or a captive portal, blames no relay
    interval: 30s
    input_series:
      - { series: 'up{job="tickproof-probe",instance="a"}', values: 1x200 }
      - { series: 'tickproof_ready{job="tickproof-probe",instance="a"}', values: 1x10 0x29 1x100 }
      - { series: 'tickproof_probe_epochs_total{instance="a",relay="well",company="good",transport="tcp",outcome="on_time"}', values: 0+300x10 3000x29 3300+300x100 }
      - { series: 'tickproof_probe_epochs_total{instance="a",relay="well",company="good",transport="tcp",outcome="late"}', values: 0x200 }
      - { series: 'tickproof_probe_rejections_total{instance="a",relay="well",company="good",reason="malformed"}', values: 0x10 5+5x29 150x100 }
    promql_expr_test:
      - expr: count by (alertname, instance, relay, company) (max_over_time(ALERTS{alertstate="firing"}[1h]))
        eval_time: 40m
        exp_samples:
          - { labels: '{alertname="ProbeSeesNoFeed",instance="a"}', value: 1 }
  - name: A probe on a bad line, or a dead one, blames no relay
    interval: 30s
    input_series:
      - { series: 'up{job="tickproof-probe",instance="a"}', values: 1x200 }
      - { series: 'tickproof_ready{job="tickproof-probe",instance="a"}', values: 1x200 }
      - { series: 'up{job="tickproof-probe",instance="dead"}', values: 0x200 }
      - { series: 'tickproof_probe_epochs_total{instance="a",relay="near",company="good",transport="tcp",outcome="on_time"}', values: 0+270x200 }
      - { series: 'tickproof_probe_epochs_total{instance="a",relay="near",company="good",transport="tcp",outcome="late"}', values: 0+30x200 }
      - { series: 'tickproof_probe_epochs_total{instance="a",relay="far",company="good",transport="tcp",outcome="silent"}', values: 0+300x200 }
    promql_expr_test:
      - expr: count by (alertname, instance, relay, company) (max_over_time(ALERTS{alertstate="firing"}[1h]))
        eval_time: 40m
        exp_samples:
          - { labels: '{alertname="ProbeSeesNoGoodRelay",instance="a"}', value: 1 }
          - { labels: '{alertname="ProbeDown",instance="dead"}', value: 1 }
  - name: A relay fails only if it fails every probe
    interval: 30s
    input_series:
      - { series: 'up{job="tickproof-probe",instance="a"}', values: 1x200 }
      - { series: 'tickproof_ready{job="tickproof-probe",instance="a"}', values: 1x200 }
      - { series: 'up{job="tickproof-probe",instance="b"}', values: 1x200 }
      - { series: 'tickproof_ready{job="tickproof-probe",instance="b"}', values: 1x200 }
      - { series: 'tickproof_probe_epochs_total{instance="a",relay="near",company="good",transport="tcp",outcome="on_time"}', values: 0+300x200 }
      - { series: 'tickproof_probe_epochs_total{instance="a",relay="near",company="good",transport="tcp",outcome="late"}', values: 0x200 }
      - { series: 'tickproof_probe_epochs_total{instance="a",relay="dead",company="good",transport="tcp",outcome="unreachable"}', values: 0+300x200 }
      - { series: 'tickproof_probe_epochs_total{instance="b",relay="near",company="good",transport="tcp",outcome="on_time"}', values: 0+300x200 }
      - { series: 'tickproof_probe_epochs_total{instance="b",relay="near",company="good",transport="tcp",outcome="late"}', values: 0x200 }
      - { series: 'tickproof_probe_epochs_total{instance="b",relay="dead",company="good",transport="tcp",outcome="unreachable"}', values: 0+300x200 }
      - { series: 'tickproof_probe_epochs_total{instance="a",relay="far",company="good",transport="tcp",outcome="unreachable"}', values: 0+300x200 }
      - { series: 'tickproof_probe_epochs_total{instance="b",relay="far",company="good",transport="tcp",outcome="on_time"}', values: 0+300x200 }
      - { series: 'tickproof_probe_epochs_total{instance="b",relay="far",company="good",transport="tcp",outcome="late"}', values: 0x200 }
    promql_expr_test:
      - expr: count by (alertname, instance, relay, company) (max_over_time(ALERTS{alertstate="firing"}[1h]))
        eval_time: 40m
        exp_samples:
          - { labels: '{alertname="RelayFailing",relay="dead",company="good"}', value: 1 }
  - name: A lie is remembered for an hour, though the probe restarts
    interval: 30s
    input_series:
      - { series: 'tickproof_probe_false_proof_age_seconds{instance="a",relay="liar"}', values: 0+30x4 stale }
    promql_expr_test:
      - expr: count by (relay) (ALERTS{alertname="RelayLies"})
        eval_time: 55m
        exp_samples: [{ labels: '{relay="liar"}', value: 1 }]
      - expr: count by (relay) (ALERTS{alertname="RelayLies"})
        eval_time: 65m
        exp_samples: []
