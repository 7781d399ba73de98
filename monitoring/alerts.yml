# An alert has the same name as its section of docs/operate/runbook.md, and as the finding of `harbourline status`.
# `promtool test rules alerts.test.yml` checks them.
groups:
  - name: harbourline
    rules:
      # ---- The whole ledger
      - alert: LOG_LOST
        expr: max(harbourline_alarm{code="LOG_LOST"}) == 1
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "The sequencers have halted, because their log may lack commits."
          runbook: docs/operate/runbook.md#log_lost

      - alert: NO_LEADER
        expr: count(up{job="harbourline", role="sequencer"}) unless count(harbourline_leader == 1 and harbourline_ready == 1)
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "No sequencer replica leads and is ready, so no new trade is ordered."
          runbook: docs/operate/runbook.md#no_leader

      - alert: NO_MEDIATOR
        expr: max(harbourline_alarm{code="NO_MEDIATOR"} and on (instance) harbourline_ready == 1) == 1
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "No mediator is keeping up, so no trade is decided."
          runbook: docs/operate/runbook.md#no_mediator

      - alert: LEADER_UNSTABLE
        expr: sum(increase(harbourline_sequencer_elections_won_total[10m])) > 3
        labels: { severity: warning }
        annotations:
          summary: "The sequencer keeps changing its leader."
          runbook: docs/operate/runbook.md#leader_unstable

      # ---- A member, as the mediators see it
      - alert: MEMBER_SILENT
        expr: max by (member) (harbourline_member_silent and on (instance) harbourline_ready == 1) == 1
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "Trades that need {{ $labels.member }} are turned away."
          runbook: docs/operate/runbook.md#member_silent

      - alert: MEMBER_OVERLOADED
        expr: max by (member) (avg_over_time(harbourline_member_overloaded[5m])) > 0.5
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.member }} is sent more than it can read."
          runbook: docs/operate/runbook.md#member_overloaded

      - alert: VOTES_MISSED
        expr: max by (member) (increase(harbourline_member_missed_votes_total[5m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "Trades have timed out for want of a vote from {{ $labels.member }}."
          runbook: docs/operate/runbook.md#votes_missed

      # ---- One node
      - alert: KEYS_STOLEN
        expr: harbourline_alarm{code="KEYS_STOLEN"} == 1
        labels: { severity: critical }
        annotations:
          summary: "Somebody else approves trades with the keys of {{ $labels.instance }}."
          runbook: docs/operate/runbook.md#keys_stolen

      - alert: OFFERS_DIFFER
        expr: harbourline_alarm{code="OFFERS_DIFFER"} == 1
        labels: { severity: critical }
        annotations:
          summary: "A twin of {{ $labels.instance }} has amended, matched or settled an offer otherwise."
          runbook: docs/operate/runbook.md#offers_differ

      - alert: ACCOUNTS_FROZEN
        expr: harbourline_alarm{code="ACCOUNTS_FROZEN"} == 1
        labels: { severity: critical }
        annotations:
          summary: "A party of {{ $labels.instance }} has not reopened its accounts since the log was resumed."
          runbook: docs/operate/runbook.md#accounts_frozen

      - alert: BOOKS_DIFFER
        expr: harbourline_alarm{code="BOOKS_DIFFER"} == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} and another node disagree about contracts that they share."
          runbook: docs/operate/runbook.md#books_differ

      - alert: BOOKS_UNCOMPARED
        expr: harbourline_alarm{code="BOOKS_UNCOMPARED"} == 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has long not compared the contracts that it shares with another node."
          runbook: docs/operate/runbook.md#books_uncompared

      - alert: VERSION_MISMATCH
        expr: harbourline_alarm{code="VERSION_MISMATCH"} == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has refused a link or data of another format version."
          runbook: docs/operate/runbook.md#version_mismatch

      - alert: NODE_DOWN
        expr: up{job="harbourline"} == 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: docs/operate/runbook.md#node_down

      - alert: NODE_NOT_READY
        expr: harbourline_ready == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is not ready. Its /healthz says what it waits for."
          runbook: docs/operate/runbook.md#node_not_ready

      - alert: NODE_BEHIND
        expr: (harbourline_lag_seconds >= 1 or changes(harbourline_offset_seconds[1m]) == 0) and harbourline_ready == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is not keeping up with the log."
          runbook: docs/operate/runbook.md#node_behind

      - alert: NODE_RESTARTING
        expr: changes(harbourline_start_seconds[15m]) > 2
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps ending, and being started again."
          runbook: docs/operate/runbook.md#node_restarting

      - alert: TRADES_SLOW
        expr: histogram_quantile(0.99, rate(harbourline_decision_seconds_bucket[5m])) > 0.5
        for: 6m
        labels: { severity: warning }
        annotations:
          summary: "At {{ $labels.instance }}, over 1% of trades take half a second to be decided."
          runbook: docs/operate/runbook.md#trades_slow

      - alert: CALLS_REFUSED
        expr: rate(harbourline_calls_refused_total{code=~"OVERLOADED|QUOTA_EXCEEDED|UNAVAILABLE|INTERNAL|UNAUTHENTICATED"}[5m]) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps answering {{ $labels.code }}."
          runbook: docs/operate/runbook.md#calls_refused

      - alert: BACKUP_FAILING
        expr: max without (code) (harbourline_alarm{code="BACKUP_FAILING"} == 1 or harbourline_backup_age_seconds > 900)
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has no recent backup."
          runbook: docs/operate/runbook.md#backup_failing

      - alert: CERTIFICATE_EXPIRING
        expr: harbourline_alarm{code="CERTIFICATE_EXPIRING"} == 1
        labels: { severity: warning }
        annotations:
          summary: "The API's certificate at {{ $labels.instance }} expires within 30 days, or is not valid."
          runbook: docs/operate/runbook.md#certificate_expiring

      - alert: IDENTITY_PROVIDER_FAILING
        expr: harbourline_alarm{code="IDENTITY_PROVIDER_FAILING"} == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot fetch its identity provider's keys."
          runbook: docs/operate/runbook.md#identity_provider_failing

      - alert: NODE_SLOW
        expr: harbourline_alarm{code="NODE_SLOW"} == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is much slower than most members. Its status says in what."
          runbook: docs/operate/runbook.md#node_slow

      - alert: SEQUENCER_SLOW
        expr: harbourline_alarm{code="SEQUENCER_SLOW"} == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is much slower than the other replicas, which have taken over its work."
          runbook: docs/operate/runbook.md#sequencer_slow

      - alert: ARCHIVE_FAILING
        expr: harbourline_alarm{code="ARCHIVE_FAILING"} == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot move old segments of the log to the object store."
          runbook: docs/operate/runbook.md#archive_failing

      - alert: ARCHIVE_FILLING
        expr: harbourline_alarm{code="ARCHIVE_FILLING"} == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} finds the archive near its budget, at which new trades are refused."
          runbook: docs/operate/runbook.md#archive_filling

      - alert: ARCHIVE_GAP
        expr: harbourline_alarm{code="ARCHIVE_GAP"} == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} finds that the archive has lost envelopes which no backup covers."
          runbook: docs/operate/runbook.md#archive_gap

      - alert: PRUNING_HELD
        expr: harbourline_alarm{code="PRUNING_HELD"} == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot prune the archive, since a member reports no backup."
          runbook: docs/operate/runbook.md#pruning_held

      - alert: LOG_DAMAGED
        expr: harbourline_alarm{code="LOG_DAMAGED"} == 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has set aside part of its log, which was damaged or may hold lost commits."
          runbook: docs/operate/runbook.md#log_damaged

      - alert: SPARE_FULL
        expr: harbourline_alarm{code="SPARE_FULL"} == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} passes submissions over, since a member is far behind with its disk."
          runbook: docs/operate/runbook.md#spare_full

      - alert: QUOTA_LOW
        expr: harbourline_alarm{code="QUOTA_LOW"} == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} finds that a member is using up its quota."
          runbook: docs/operate/runbook.md#quota_low

      - alert: SYNC_SLOW
        expr: histogram_quantile(0.99, rate(harbourline_sequencer_sync_seconds_bucket[5m])) > 0.05
        for: 6m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} takes over 50 ms for 1% of its syncs."
          runbook: docs/operate/runbook.md#sync_slow

      - alert: DISK_LOW
        expr: harbourline_disk_free_bytes / harbourline_disk_size_bytes < 0.1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The data disk of {{ $labels.instance }} is over 90% full."
          runbook: docs/operate/runbook.md#disk_low
