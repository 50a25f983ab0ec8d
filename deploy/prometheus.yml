# Every node reports on the whole cluster. Two are asked, so that either may be down.
# cairn dashboard --token > /etc/prometheus/cairn.token

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: cairn
    scrape_interval: 30s
    scheme: https
    metrics_path: /_cairn/admin/v1/metrics
    authorization:
      credentials_file: /etc/prometheus/cairn.token
    tls_config:
      server_name: example.org
    static_configs:
      - targets: ["a.example.org:8448", "b.example.org:8448"]
