# Each story names every alert that fires in it, so an alert that fires when it should not fails too.
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: a ledger that works raises nothing, nor does one quick change of leader
    interval: 15s
    input_series:
      - { series: 'up{job="harbourline", role="sequencer", instance="s0"}', values: 1x20 0 1x40 }
      - { series: 'harbourline_ready{instance="s0"}', values: 1x20 0 1x40 }
      - { series: 'harbourline_leader{instance="s0"}', values: 1x20 0x41 }
      - { series: 'harbourline_ready{instance="s1"}', values: 1x62 }
      - { series: 'harbourline_leader{instance="s1"}', values: 0x21 1x40 }
      - { series: 'harbourline_sequencer_elections_won_total{instance="s1"}', values: 0x21 1x40 }
      - { series: 'harbourline_ready{instance="a"}', values: 1x62 }
      - { series: 'harbourline_offset_seconds{instance="a"}', values: 0+15x62 }
      - { series: 'harbourline_lag_seconds{instance="a"}', values: 0x30 2 0x30 }
      - { series: 'harbourline_backup_age_seconds{instance="a"}', values: 9x62 }
      - { series: 'harbourline_alarm{instance="a", code="NO_MEDIATOR"}', values: 0x62 }
      - { series: 'harbourline_decision_seconds_bucket{instance="a", le="0.025"}', values: 0+1000x62 }
      - { series: 'harbourline_decision_seconds_bucket{instance="a", le="+Inf"}', values: 0+1001x62 }
      - { series: 'harbourline_calls_refused_total{instance="a", code="ID_CONFLICT"}', values: 0+99x62 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[15m])', eval_time: 15m, exp_samples: [] }

  - name: a member that scrapes only its own node is not told that the sequencer has no leader
    interval: 15s
    input_series:
      - { series: 'up{job="harbourline", role="participant", instance="a"}', values: 1x20 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 5m, exp_samples: [] }

  - name: the ledger halts
    interval: 15s
    input_series:
      - { series: 'up{job="harbourline", role="sequencer", instance="s0"}', values: 0x20 }
      - { series: 'harbourline_ready{instance="s1"}', values: 0x20 }
      - { series: 'harbourline_leader{instance="s1"}', values: 1x20 }
      - { series: 'harbourline_alarm{instance="s1", code="LOG_LOST"}', values: 1x20 }
      - { series: 'harbourline_sequencer_elections_won_total{instance="s1"}', values: 0+1x20 }
      - { series: 'harbourline_ready{instance="a"}', values: 1x20 }
      - { series: 'harbourline_alarm{instance="a", code="NO_MEDIATOR"}', values: 1x20 }
    promql_expr_test:
      - expr: &firing count by (alertname, instance, member) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="LOG_LOST"}', value: 1 }
          - { labels: '{alertname="NO_LEADER"}', value: 1 }
          - { labels: '{alertname="NO_MEDIATOR"}', value: 1 }
          - { labels: '{alertname="LEADER_UNSTABLE"}', value: 1 }
          - { labels: '{alertname="NODE_DOWN", instance="s0"}', value: 1 }
          - { labels: '{alertname="NODE_NOT_READY", instance="s1"}', value: 1 }

  - name: a member holds others up, and a node that is cut off is not believed
    interval: 15s
    input_series:
      - { series: 'harbourline_ready{instance="m0"}', values: 1x20 }
      - { series: 'harbourline_member_silent{instance="m0", member="a"}', values: 1x20 }
      - { series: 'harbourline_member_silent{instance="m0", member="b"}', values: 0x20 }
      - { series: 'harbourline_member_missed_votes_total{instance="m0", member="a"}', values: 0x9 3x10 }
      - { series: 'harbourline_member_overloaded{instance="m0", member="c"}', values: 1x20 }
      - { series: 'harbourline_ready{instance="m1"}', values: 0x20 }
      - { series: 'harbourline_alarm{instance="m1", code="NO_MEDIATOR"}', values: 1x20 }
      - { series: 'harbourline_member_silent{instance="m1", member="b"}', values: 1x20 }
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="MEMBER_SILENT", member="a"}', value: 1 }
          - { labels: '{alertname="VOTES_MISSED", member="a"}', value: 1 }
          - { labels: '{alertname="MEMBER_OVERLOADED", member="c"}', value: 1 }
          - { labels: '{alertname="NODE_NOT_READY", instance="m1"}', value: 1 }

  - name: nodes that call themselves ready need an operator
    interval: 15s
    input_series:
      - { series: 'harbourline_ready{instance="lagging"}', values: 1x40 }
      - { series: 'harbourline_lag_seconds{instance="lagging"}', values: 3x40 }
      - { series: 'harbourline_ready{instance="stuck"}', values: 1x40 }
      - { series: 'harbourline_lag_seconds{instance="stuck"}', values: 0x40 }
      - { series: 'harbourline_offset_seconds{instance="stuck"}', values: 7x40 }
      - { series: 'harbourline_backup_age_seconds{instance="stuck"}', values: 800+15x40 }
      - { series: 'harbourline_alarm{instance="a", code="BACKUP_FAILING"}', values: 1x40 }
      - { series: 'harbourline_backup_age_seconds{instance="a"}', values: 800+15x40 }
      - { series: 'harbourline_alarm{instance="a", code="BOOKS_DIFFER"}', values: 1x40 }
      - { series: 'harbourline_alarm{instance="a", code="OFFERS_DIFFER"}', values: 1x40 }
      - { series: 'harbourline_alarm{instance="a", code="ACCOUNTS_FROZEN"}', values: 1x40 }
      - { series: 'harbourline_alarm{instance="a", code="BOOKS_UNCOMPARED"}', values: 1x40 }
      - { series: 'harbourline_alarm{instance="a", code="KEYS_STOLEN"}', values: 1x40 }
      - { series: 'harbourline_alarm{instance="a", code="CERTIFICATE_EXPIRING"}', values: 1x40 }
      - { series: 'harbourline_alarm{instance="a", code="IDENTITY_PROVIDER_FAILING"}', values: 1x40 }
      - { series: 'harbourline_alarm{instance="a", code="VERSION_MISMATCH"}', values: 1x40 }
      - { series: 'harbourline_alarm{instance="a", code="NODE_SLOW"}', values: 1x40 }
      - { series: 'harbourline_start_seconds{instance="a"}', values: 0+15x40 }
      - { series: 'harbourline_decision_seconds_bucket{instance="a", le="1.0"}', values: 0+90x40 }
      - { series: 'harbourline_decision_seconds_bucket{instance="a", le="+Inf"}', values: 0+100x40 }
      - { series: 'harbourline_calls_refused_total{instance="a", code="OVERLOADED"}', values: 0+99x40 }
      - { series: 'harbourline_alarm{instance="s0", code="ARCHIVE_FAILING"}', values: 1x40 }
      - { series: 'harbourline_alarm{instance="s0", code="SEQUENCER_SLOW"}', values: 1x40 }
      - { series: 'harbourline_alarm{instance="s0", code="ARCHIVE_FILLING"}', values: 1x40 }
      - { series: 'harbourline_alarm{instance="s0", code="ARCHIVE_GAP"}', values: 1x40 }
      - { series: 'harbourline_alarm{instance="s0", code="PRUNING_HELD"}', values: 1x40 }
      - { series: 'harbourline_alarm{instance="s0", code="SPARE_FULL"}', values: 1x40 }
      - { series: 'harbourline_alarm{instance="s0", code="LOG_DAMAGED"}', values: 1x40 }
      - { series: 'harbourline_alarm{instance="s0", code="QUOTA_LOW"}', values: 1x40 }
      - { series: 'harbourline_sequencer_sync_seconds_bucket{instance="s0", le="0.1"}', values: 0+90x40 }
      - { series: 'harbourline_sequencer_sync_seconds_bucket{instance="s0", le="+Inf"}', values: 0+100x40 }
      - { series: 'harbourline_disk_free_bytes{instance="s0"}', values: 9x40 }
      - { series: 'harbourline_disk_size_bytes{instance="s0"}', values: 100x40 }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="NODE_BEHIND", instance="lagging"}', value: 1 }
          - { labels: '{alertname="NODE_BEHIND", instance="stuck"}', value: 1 }
          - { labels: '{alertname="BACKUP_FAILING", instance="stuck"}', value: 1 }
          - { labels: '{alertname="BACKUP_FAILING", instance="a"}', value: 1 }
          - { labels: '{alertname="BOOKS_DIFFER", instance="a"}', value: 1 }
          - { labels: '{alertname="OFFERS_DIFFER", instance="a"}', value: 1 }
          - { labels: '{alertname="ACCOUNTS_FROZEN", instance="a"}', value: 1 }
          - { labels: '{alertname="BOOKS_UNCOMPARED", instance="a"}', value: 1 }
          - { labels: '{alertname="KEYS_STOLEN", instance="a"}', value: 1 }
          - { labels: '{alertname="VERSION_MISMATCH", instance="a"}', value: 1 }
          - { labels: '{alertname="NODE_SLOW", instance="a"}', value: 1 }
          - { labels: '{alertname="NODE_RESTARTING", instance="a"}', value: 1 }
          - { labels: '{alertname="TRADES_SLOW", instance="a"}', value: 1 }
          - { labels: '{alertname="CALLS_REFUSED", instance="a"}', value: 1 }
          - { labels: '{alertname="ARCHIVE_FAILING", instance="s0"}', value: 1 }
          - { labels: '{alertname="ARCHIVE_FILLING", instance="s0"}', value: 1 }
          - { labels: '{alertname="ARCHIVE_GAP", instance="s0"}', value: 1 }
          - { labels: '{alertname="PRUNING_HELD", instance="s0"}', value: 1 }
          - { labels: '{alertname="SPARE_FULL", instance="s0"}', value: 1 }
          - { labels: '{alertname="LOG_DAMAGED", instance="s0"}', value: 1 }
          - { labels: '{alertname="QUOTA_LOW", instance="s0"}', value: 1 }
          - { labels: '{alertname="CERTIFICATE_EXPIRING", instance="a"}', value: 1 }
          - { labels: '{alertname="IDENTITY_PROVIDER_FAILING", instance="a"}', value: 1 }
          - { labels: '{alertname="SEQUENCER_SLOW", instance="s0"}', value: 1 }
          - { labels: '{alertname="SYNC_SLOW", instance="s0"}', value: 1 }
          - { labels: '{alertname="DISK_LOW", instance="s0"}', value: 1 }
