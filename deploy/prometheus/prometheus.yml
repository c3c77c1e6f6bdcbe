# For the machines of docs/deploying.md. The rules and the dashboard expect these jobs' names.
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files: ["*-alerts.yml"]
alerting:
  alertmanagers:
    - static_configs:
        - targets: ["localhost:9093"]
scrape_configs:
  - job_name: tickproof-exchange
    static_configs:
      - targets: ["exchange-0.example.com:7200", "exchange-1.example.com:7200", "exchange-2.example.com:7200"]
  - job_name: tickproof-witness
    static_configs:
      - targets: ["witness-0.example.com:7200", "witness-1.example.com:7200", "archive.example.com:7200"]
  - job_name: tickproof-relay
    static_configs:
      - targets: ["relay-0.example.com:7200"]
