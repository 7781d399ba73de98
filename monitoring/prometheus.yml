# Scrapes every node of one cluster. docs/operate/monitor.md says how to use it.
global:
  scrape_interval: 5s
  # A paused node accepts the connection, and never answers.
  scrape_timeout: 2s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: harbourline
    # From `harbourline targets > targets.json`. Prometheus notices when it changes.
    file_sd_configs:
      - files: [targets.json]
