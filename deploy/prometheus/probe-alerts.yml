# Alerts for a feed's operator. They expect one feed's probes to be scraped as the job `tickproof-probe`, at least every 30 s.
groups:
  - name: tickproof-probe
    rules:
      # The share of epochs that a relay did not deliver on time, by its worst transport, as each probe sees it.
      - record: instance_relay:failed_epochs:ratio
        expr: |
          max by (instance, relay, company, region) (
            sum without (outcome) (rate(tickproof_probe_epochs_total{outcome!="on_time"}[2m]))
            / (sum without (outcome) (rate(tickproof_probe_epochs_total[2m])) > 0)
          ) and on (instance) tickproof_ready{job="tickproof-probe"} == 1
      # The lowest such share, among the probes that some relay serves well. Any other probe's own network may be at fault.
      - record: relay:failed_epochs:ratio
        expr: |
          min by (relay, company, region) (
            instance_relay:failed_epochs:ratio
            and on (instance) min by (instance) (instance_relay:failed_epochs:ratio) < 0.02
          )
      - alert: RelayLies
        expr: |
          min by (relay, company, region) (min_over_time(tickproof_probe_false_proof_age_seconds[1h])) < 60
          or min by (relay, company, region) (tickproof_probe_false_proof_age_seconds) < 3600
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.relay }} has sent a false proof within the last hour"
      - alert: RelayFailing
        expr: relay:failed_epochs:ratio > 0.05
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: >-
            {{ $labels.relay }} fails in {{ $value | humanizePercentage }} of epochs. The commonest outcome is
            {{ with printf "topk(1, sum by (outcome) (rate(tickproof_probe_epochs_total{relay=%q,outcome!='on_time'}[2m])))" $labels.relay | query }}{{ . | first | label "outcome" }}{{ end }}
      - alert: RelayUnverifiable
        expr: |
          min by (relay, company, region) (
            sum without (transport, reason) (rate(tickproof_probe_rejections_total{reason!="false_proof"}[2m]))
            and on (instance) tickproof_ready{job="tickproof-probe"} == 1
          ) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.relay }} keeps sending messages that are malformed, or signed with a retired key"
      - alert: CompanyFailing
        expr: |
          count by (company) (group by (company, relay) (
            ALERTS{alertname=~"RelayLies|RelayFailing|RelayUnverifiable", alertstate="firing", company!=""}
            and on (relay) tickproof_probe_epochs_total
          )) / count by (company) (group by (company, relay) (tickproof_probe_epochs_total)) > 0.5
        labels: { severity: page }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the relays of {{ $labels.company }} lie or fail"
      - alert: ProbeSeesNoFeed
        expr: avg_over_time(tickproof_ready{job="tickproof-probe"}[1m]) < 0.5
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} gets new epochs from no relay. Check its network, and then `tickproof status`"
      - alert: ProbeSeesNoGoodRelay
        expr: |
          up{job="tickproof-probe"} == 1
          unless on (instance) min by (instance) (instance_relay:failed_epochs:ratio) < 0.02
          unless on (instance) ALERTS{alertname="ProbeSeesNoFeed", alertstate="firing"}
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "No relay serves {{ $labels.instance }} well, so it blames none. Check its network and its processor"
      - alert: ProbeDown
        expr: up{job="tickproof-probe"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
