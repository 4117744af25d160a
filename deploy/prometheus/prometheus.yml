# One operator's nodes, on the ports that `custody config new` writes.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: custody-signer
    static_configs:
      - targets: ["127.0.0.1:7101"]
  - job_name: custody-bulletin
    static_configs:
      - targets: ["127.0.0.1:7202"]
  - job_name: custody-gateway
    static_configs:
      - targets: ["127.0.0.1:7001"]
  - job_name: custody-sponsor
    static_configs:
      - targets: ["127.0.0.1:7301"]
