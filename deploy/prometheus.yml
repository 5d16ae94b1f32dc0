# Scrapes a cluster. Put this beside alerts.yml, the cluster's ca.pem and the file from
# "kestrel credential issue monitor default", and list every node's host and admin_port from cluster.toml.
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
      cert_file: monitor-default.pem
      key_file: monitor-default.pem
    static_configs:
      - targets: ["a1.example:7401", "b1.example:7401"]
