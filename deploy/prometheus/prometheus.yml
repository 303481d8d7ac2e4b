# An example configuration that scrapes one Onetrip cluster. See docs/monitoring.md.
global:
  scrape_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: onetrip
    # Remove these three settings for a cluster without TLS and users.
    scheme: https
    tls_config: {ca_file: /etc/prometheus/onetrip/ca.crt}
    basic_auth: {username: prometheus, password_file: /etc/prometheus/onetrip/password}
    static_configs:
      # The admin address of every node. Add no label named site: the nodes set it.
      - targets:
          - tokyo-0.example.com:7200
          - milan-0.example.com:7200
          - oregon-0.example.com:7200
