# Alerts for an exchange that signs its publishers' progress. They read the metrics of every member.
groups:
  - name: tickproof-publishers
    rules:
      - alert: PublisherBehind
        expr: >
          max by (job, publisher) (
            tickproof_exchange_publisher_lag_seconds > ignoring (publisher) group_left tickproof_exchange_allowed_lag_seconds
          )
        labels: { severity: page }
        annotations:
          summary: "Publisher {{ $labels.publisher }} is silent or lagging, so results may be incomplete"
