# Scrapes a cluster. Put this beside alerts.yml, the cluster's ca.pem and an
# operator's credential, and list every node's host and admin_port from cluster.toml.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: kestrel
    scheme: https
    tls_config:
      ca_file: ca.pem
      cert_file: operator-default.pem
      key_file: operator-default.pem
    static_configs:
      - targets: ["a1.example:7001", "b1.example:7001"]
