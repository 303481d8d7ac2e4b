# Example alert rules for Onetrip. They assume one Prometheus job for each cluster. OnetripNodeDown and
# OnetripClusterDown assume that it is named "onetrip". docs/runbooks.md has a runbook under the name of each alert.
# After a change, run: promtool test rules alerts_test.yml
groups:
  - name: onetrip
    rules:
      - alert: OnetripNodeDown
        expr: up{job="onetrip"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."

      - alert: OnetripClusterDown
        expr: label_replace(absent(onetrip_ready{job="onetrip"} == 1), "job", "onetrip", "", "")
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node is known to be ready."

      # A serving partition has one coordinator. The second condition, that a whole partition's number of replicas
      # is missing, excludes a coordinator that merely fails its scrapes.
      - alert: OnetripPartitionDown
        expr: |
          max by (job) (onetrip_cluster_partitions and onetrip_ready == 1) - sum by (job) (onetrip_coordinated_partitions) > 0
            and sum by (job) (onetrip_serving_partitions)
              <= max by (job) ((onetrip_cluster_partitions - 1) * onetrip_sites and onetrip_ready == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Partitions that are not known to serve: {{ $value }}."

      - alert: OnetripNodeNotReady
        expr: onetrip_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs, but a replica on it does not serve."

      - alert: OnetripSiteNotVoting
        expr: max by (job) (onetrip_sites - onetrip_live_sites and onetrip_ready == 1) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Sites that do not vote in some partition: {{ $value }}."

      - alert: OnetripQuorumAtRisk
        expr: min by (job) (onetrip_live_sites < onetrip_sites / 2 + 1 and onetrip_ready == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Only {{ $value }} sites vote in some partition. One more failure stops it."

      - alert: OnetripNoQuorum
        expr: sum by (job, site) (rate(onetrip_errors_total{error="noquorum"}[2m])) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "Clients at {{ $labels.site }} keep getting -NOQUORUM."

      - alert: OnetripOverloaded
        expr: sum by (job, site) (rate(onetrip_errors_total{error="overloaded"}[2m])) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "Clients at {{ $labels.site }} keep getting -OVERLOADED."

      - alert: OnetripUnknownOutcomes
        expr: sum by (job, site) (rate(onetrip_errors_total{error="unknown"}[2m])) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "Clients at {{ $labels.site }} keep getting -UNKNOWN."

      - alert: OnetripOneTripShareLow
        expr: |
          sum by (job, site) (rate(onetrip_one_trip_writes_total[5m]))
            / (sum by (job, site) (rate(onetrip_writes_total[5m])) > 1) < 0.9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the writes at {{ $labels.site }} take one round trip."

      - alert: OnetripLatencyHigh
        expr: |
          histogram_quantile(0.99, sum by (job, site, class, le) (rate(onetrip_latency_floors_bucket[5m]))) > 2
            and sum by (job, site, class) (rate(onetrip_latency_floors_count[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of class {{ $labels.class }} at {{ $labels.site }} is above 2 floors."

      - alert: OnetripLinkDown
        expr: min by (job, site, peer_site) (onetrip_link_up) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A node at {{ $labels.site }} does not hear from {{ $labels.peer_site }}."

      - alert: OnetripLinkDegraded
        expr: max by (job, site, peer_site) (onetrip_link_degraded) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The link from {{ $labels.site }} to {{ $labels.peer_site }} is far slower than its baseline."

      - alert: OnetripEpochChurn
        expr: max by (job) (increase(onetrip_epochs_total[10m]) / ignoring (site) (onetrip_partitions > 0)) > 20
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A partition changed its epoch more than 20 times in 10 minutes."

      - alert: OnetripReplicaLagging
        expr: onetrip_lag_seconds > 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A replica on {{ $labels.instance }} is {{ $value | humanizeDuration }} behind."

      - alert: OnetripStoreLagging
        expr: onetrip_durable_lag_seconds - onetrip_lag_seconds > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A store on {{ $labels.instance }} has not been made durable for over a minute, so its log grows."

      - alert: OnetripRefundsLate
        expr: onetrip_refund_lag_seconds > 2
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Refunds on {{ $labels.instance }} are {{ $value | humanizeDuration }} late, so counters include expired holds."

      - alert: OnetripSlowFsync
        expr: histogram_quantile(0.99, rate(onetrip_fsync_seconds_bucket[5m])) > 0.02
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of fsync on {{ $labels.instance }} is above 20 ms."

      - alert: OnetripDiskSpaceLow
        expr: onetrip_disk_available_bytes / onetrip_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The data disk of {{ $labels.instance }} has {{ $value | humanizePercentage }} free."

      - alert: OnetripDiskRolledBack
        expr: onetrip_rollbacks_total > 0 unless onetrip_rollbacks_total == onetrip_rollbacks_total offset 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} started with an older state of its disk than its peers had seen."

      - alert: OnetripConnectionsNearLimit
        expr: onetrip_client_connections / onetrip_client_connection_limit > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its client connections in use."

      - alert: OnetripCacheNearlyFull
        expr: onetrip_cached_rows_bytes / onetrip_cached_rows_limit_bytes > 0.85
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The rows of {{ $labels.instance }} fill {{ $value | humanizePercentage }} of their memory. From 95%, reads reach the disk."

      - alert: OnetripClockSkew
        expr: abs(onetrip_clock_offset_seconds) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The wall clock of {{ $labels.instance }} differs from the cluster's by {{ $value | humanizeDuration }}."

      - alert: OnetripClockStep
        expr: max by (job) (abs(onetrip_clock_pending_step_seconds)) > 0
        labels: {severity: critical}
        annotations:
          summary: "Most wall clocks have stepped by {{ $value | humanizeDuration }}, so absolute deadlines are refused."

      - alert: OnetripKeysSuspended
        expr: max by (job) (onetrip_suspended_proposals) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Transactions wait for another partition, so their keys are refused."

      - alert: OnetripCertificateExpiring
        expr: min by (job, instance) (onetrip_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires within 30 days."

      - alert: OnetripReloadFailed
        expr: onetrip_reload_failed == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} could not reload its {{ $labels.subject }}, and keeps the previous state."

      - alert: OnetripDigestMismatch
        expr: increase(onetrip_digest_mismatches_total[1h]) > 0 or onetrip_halted_partitions > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found replicas of a partition that hold different data."

      - alert: OnetripDigestComparisonStalled
        expr: |
          time() - onetrip_digest_last_comparison_timestamp_seconds > 600
            and on (job, instance) onetrip_serving_partitions > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The replicas on {{ $labels.instance }} have not been compared for over 10 minutes."
