# Alerts for a feed's operator. They expect the jobs of prometheus.yml, scraped at least every 15 s.
groups:
  - name: tickproof-exchange
    rules:
      - alert: FeedHalted
        expr: max(changes(tickproof_exchange_epochs_total[30s])) == 0
        for: 20s
        labels: { severity: page }
        annotations:
          summary: "No member signs epochs. `tickproof status --operator` says what they wait for"
      - alert: TooFewWitnesses
        expr: max(tickproof_exchange_stalled) == 1
        for: 10s
        labels: { severity: page }
        annotations:
          summary: "No trade is acknowledged, since most witnesses are down or behind. Start one of them"
      - alert: MemberDown
        expr: up{job="tickproof-exchange"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Start it or replace it, before another member fails"
      - alert: MemberWaiting
        expr: avg_over_time(tickproof_exchange_waiting[2m]) > 0.5
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} does not do its work. /readyz says what it waits for"
      - alert: WitnessDown
        expr: up{job="tickproof-witness"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Start it or replace it, since one more may stop trading"
      - alert: WitnessLagging
        expr: max(avg_over_time(tickproof_exchange_lagging_witnesses[2m])) > 0.5
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "A witness is silent or behind, and one more may stop trading. `tickproof status --operator` names it"
      - alert: LeaderUnsteady
        expr: max(changes(tickproof_exchange_leading[15m])) > 4
        labels: { severity: ticket }
        annotations:
          summary: "The lead keeps changing. Check the members' disks, and the lines between them"
      - alert: MemberDiskSlow
        expr: rate(tickproof_exchange_slow_writes_total[5m]) > 0.1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} often takes 100 ms to write its log. Give it a disk of its own"
      - alert: MemberClockWrong
        expr: abs(tickproof_exchange_clock_offset_seconds) > 0.1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The clock of {{ $labels.instance }} is wrong, and a second such clock may halt the feed. Check NTP"
      - alert: MemberMisquotes
        expr: increase(tickproof_exchange_misquoted_epochs_total[10m]) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} derives other quotes than most members. Check its build, test its memory, and restart it"
      - alert: HistoryMissing
        expr: tickproof_feed_missing_files{job=~"tickproof-(exchange|witness)"} > 0
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has lacked history for an hour. Erase no other disk, and check that it reaches the members"
      - alert: SigningKeyEnding
        expr: min(tickproof_feed_delegation_left_seconds{job="tickproof-exchange"}) < 30 * 86400
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The signing key ends in {{ $value | humanizeDuration }}. Run `tickproof keys rotate`"
      - alert: SigningKeyNearlyEnded
        expr: min(tickproof_feed_delegation_left_seconds{job="tickproof-exchange"}) < 3 * 86400
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "The feed halts in {{ $value | humanizeDuration }}. Run `tickproof keys rotate`"
