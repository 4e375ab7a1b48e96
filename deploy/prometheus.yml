# The part of a Prometheus configuration that watches one cluster.
rule_files: [alerts.yml]
scrape_configs:
  - job_name: coppice
    scrape_interval: 15s
    scheme: https
    tls_config: {ca_file: /etc/coppice/ca.pem}
    static_configs:
      - targets: ["a:7380", "b:7380", "c:7380"]
