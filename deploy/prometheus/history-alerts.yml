# Alerts for a feed's operator, on the metrics of its members and witnesses.
groups:
  - name: tickproof-history
    rules:
      - alert: HistoryFillsDisk
        expr: tickproof_feed_disk_left_seconds < 86400
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} fills its disk in {{ $value | humanizeDuration }}. Run `tickproof backup`, or make room"
      - alert: HistoryNotKept
        expr: min(tickproof_feed_unkept_seconds > 0) > 6 * 3600
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The archive or the backup lacks the last {{ $value | humanizeDuration }}. `tickproof backup` says which"
