# Put your own hosts here. Beside this file, put the output of `hearthmesh token prometheus --metrics` in
# `hearthmesh.token`, and that of `hearthmesh certificates` in `hearthmesh.pem`, again whenever a node gets a new key.
# Nodes that were given no certificate need the `tls_config`, and others must not have it.

global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: hearthmesh-gateway
    scheme: https
    authorization: { credentials_file: hearthmesh.token }
    static_configs:
      - targets: [g0.example.org:8100, g1.example.org:8100]
  - job_name: hearthmesh-auditor
    scheme: https
    tls_config: { ca_file: hearthmesh.pem, server_name: hearthmesh.invalid }
    authorization: { credentials_file: hearthmesh.token }
    static_configs:
      - targets: [a0.example.org:8200, a1.example.org:8200]
  - job_name: hearthmesh-verifier
    scheme: https
    tls_config: { ca_file: hearthmesh.pem, server_name: hearthmesh.invalid }
    authorization: { credentials_file: hearthmesh.token }
    static_configs:
      - targets: [v0.example.org:8300, v1.example.org:8300, v2.example.org:8300, v3.example.org:8300, v4.example.org:8300]
  - job_name: hearthmesh-relay
    scheme: https
    tls_config: { ca_file: hearthmesh.pem, server_name: hearthmesh.invalid }
    authorization: { credentials_file: hearthmesh.token }
    static_configs:
      - targets: [g0.example.org:8400, g1.example.org:8400]
