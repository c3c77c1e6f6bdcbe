# Alerts for a relay company. They expect relays to be scraped as the job `tickproof-relay`.
groups:
  - name: tickproof-relay
    rules:
      - alert: RelayDown
        expr: up{job="tickproof-relay"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
      - alert: RelayCannotServe
        expr: tickproof_relay_faults > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} cannot serve. /readyz says why"
      - alert: RelayNotReady
        expr: avg_over_time(tickproof_ready{job="tickproof-relay"}[5m]) < 0.5
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is behind the feed, or otherwise not ready. /readyz says why"
      - alert: RelayFeedStopped
        expr: changes(tickproof_feed_epochs{job="tickproof-relay"}[2m]) == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} gets no epochs. `tickproof status` shows whether others do"
      - alert: RelayNeedsAttention
        expr: tickproof_relay_warnings > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has a filling disk or trouble with its certificate. Its log says which"
      - alert: RelayDiskFilling
        expr: predict_linear(tickproof_relay_disk_free_bytes[6h], 2 * 86400) < 0
        for: 2h
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} runs out of disk within two days at this rate"
      - alert: RelayUpdatesLate
        expr: tickproof_relay_delay_seconds > 0.09
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is short of bandwidth or processor. Add relays"
      - alert: RelayNearlyFull
        expr: tickproof_relay_seats_used > 0.9 or tickproof_relay_capacity_used > 0.72
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has little room for the subscribers of a relay that fails"
