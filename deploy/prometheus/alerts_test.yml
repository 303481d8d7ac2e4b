# Each test has series that must fire the alert, and series that must not. Samples are a minute apart.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="onetrip",instance="a"}', values: 0x40}
      - {series: 'up{job="onetrip",instance="b"}', values: 1x18 0 1x21}
      - {series: 'up{job="other",instance="c"}', values: 0x40}
    alert_rule_test:
      - alertname: OnetripNodeDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, job: onetrip, instance: a}
            exp_annotations: {summary: "a does not answer scrapes."}

  - interval: 1m
    input_series:
      - {series: 'onetrip_ready{instance="a"}', values: 0x40}
      - {series: 'onetrip_ready{instance="b"}', values: 1x16 0x4}
    alert_rule_test:
      - alertname: OnetripNodeNotReady
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a runs, but a replica on it does not serve."}

  - interval: 1m
    input_series:
      - {series: 'onetrip_sites{job="x"}', values: 7x40}
      - {series: 'onetrip_live_sites{job="x"}', values: 5x40}
      - {series: 'onetrip_ready{job="x"}', values: 1x40}
      - {series: 'onetrip_sites{job="y"}', values: 7x40}
      - {series: 'onetrip_live_sites{job="y"}', values: 7x40}
      - {series: 'onetrip_ready{job="y"}', values: 1x40}
      - {series: 'onetrip_sites{job="y",instance="outdated"}', values: 7x40}
      - {series: 'onetrip_live_sites{job="y",instance="outdated"}', values: 6x40}
      - {series: 'onetrip_ready{job="y",instance="outdated"}', values: 0x40}
    alert_rule_test:
      - alertname: OnetripSiteNotVoting
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, job: x}
            exp_annotations: {summary: "Sites that do not vote in some partition: 2."}

  - interval: 1m
    input_series:
      - {series: 'onetrip_sites{job="x"}', values: 7x40}
      - {series: 'onetrip_live_sites{job="x"}', values: 4x40}
      - {series: 'onetrip_ready{job="x"}', values: 1x40}
      - {series: 'onetrip_sites{job="y"}', values: 7x40}
      - {series: 'onetrip_live_sites{job="y"}', values: 5x40}
      - {series: 'onetrip_ready{job="y"}', values: 1x40}
    alert_rule_test:
      - alertname: OnetripQuorumAtRisk
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical, job: x}
            exp_annotations: {summary: "Only 4 sites vote in some partition. One more failure stops it."}

  - interval: 1m
    input_series:
      - {series: 'onetrip_errors_total{site="tokyo",error="noquorum"}', values: 0+5x40}
      - {series: 'onetrip_errors_total{site="milan",error="noquorum"}', values: 0x15 900x20}
    alert_rule_test:
      - alertname: OnetripNoQuorum
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical, site: tokyo}
            exp_annotations: {summary: "Clients at tokyo keep getting -NOQUORUM."}

  - interval: 1m
    input_series:
      - {series: 'onetrip_errors_total{site="tokyo",error="overloaded"}', values: 0+5x40}
      - {series: 'onetrip_errors_total{site="milan",error="overloaded"}', values: 0x15 900x20}
    alert_rule_test:
      - alertname: OnetripOverloaded
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, site: tokyo}
            exp_annotations: {summary: "Clients at tokyo keep getting -OVERLOADED."}

  - interval: 1m
    input_series:
      - {series: 'onetrip_errors_total{site="tokyo",error="unknown"}', values: 0+5x40}
      - {series: 'onetrip_errors_total{site="milan",error="unknown"}', values: 0x15 900x20}
    alert_rule_test:
      - alertname: OnetripUnknownOutcomes
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, site: tokyo}
            exp_annotations: {summary: "Clients at tokyo keep getting -UNKNOWN."}

  - interval: 1m
    input_series:
      - {series: 'onetrip_one_trip_writes_total{site="tokyo"}', values: 0+750x40}
      - {series: 'onetrip_writes_total{site="tokyo",attempts="first"}', values: 0+900x40}
      - {series: 'onetrip_writes_total{site="tokyo",attempts="retried"}', values: 0+100x40}
      - {series: 'onetrip_one_trip_writes_total{site="milan"}', values: 0+950x40}
      - {series: 'onetrip_writes_total{site="milan",attempts="first"}', values: 0+1000x40}
      - {series: 'onetrip_one_trip_writes_total{site="idle"}', values: 0x40}
      - {series: 'onetrip_writes_total{site="idle",attempts="first"}', values: 0+1x40}
    alert_rule_test:
      - alertname: OnetripOneTripShareLow
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, site: tokyo}
            exp_annotations: {summary: "Only 75% of the writes at tokyo take one round trip."}

  - interval: 1m
    input_series:
      - {series: 'onetrip_latency_floors_bucket{site="tokyo",class="write",le="2"}', values: 0+980x40}
      - {series: 'onetrip_latency_floors_bucket{site="tokyo",class="write",le="3"}', values: 0+1000x40}
      - {series: 'onetrip_latency_floors_bucket{site="tokyo",class="write",le="+Inf"}', values: 0+1000x40}
      - {series: 'onetrip_latency_floors_count{site="tokyo",class="write"}', values: 0+1000x40}
      - {series: 'onetrip_latency_floors_bucket{site="milan",class="write",le="2"}', values: 0+995x40}
      - {series: 'onetrip_latency_floors_bucket{site="milan",class="write",le="3"}', values: 0+1000x40}
      - {series: 'onetrip_latency_floors_bucket{site="milan",class="write",le="+Inf"}', values: 0+1000x40}
      - {series: 'onetrip_latency_floors_count{site="milan",class="write"}', values: 0+1000x40}
    alert_rule_test:
      - alertname: OnetripLatencyHigh
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, site: tokyo, class: write}
            exp_annotations: {summary: "The p99 of class write at tokyo is above 2 floors."}

  - interval: 1m
    input_series:
      - {series: 'onetrip_link_up{site="tokyo",peer_site="milan",instance="a"}', values: 0x40}
      - {series: 'onetrip_link_up{site="tokyo",peer_site="milan",instance="b"}', values: 1x40}
      - {series: 'onetrip_link_up{site="tokyo",peer_site="oregon",instance="a"}', values: 1x40}
    alert_rule_test:
      - alertname: OnetripLinkDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, site: tokyo, peer_site: milan}
            exp_annotations: {summary: "A node at tokyo does not hear from milan."}

  - interval: 1m
    input_series:
      - {series: 'onetrip_link_degraded{site="tokyo",peer_site="milan",instance="a"}', values: 1x40}
      - {series: 'onetrip_link_degraded{site="tokyo",peer_site="milan",instance="b"}', values: 0x40}
      - {series: 'onetrip_link_degraded{site="tokyo",peer_site="oregon",instance="a"}', values: 0x17 1x22}
    alert_rule_test:
      - alertname: OnetripLinkDegraded
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, site: tokyo, peer_site: milan}
            exp_annotations: {summary: "The link from tokyo to milan is far slower than its baseline."}

  - interval: 1m
    input_series:
      - {series: 'onetrip_epochs_total{job="x"}', values: 0+3x40}
      - {series: 'onetrip_partitions{job="x",site="tokyo"}', values: 1x40}
      - {series: 'onetrip_epochs_total{job="y"}', values: 0+3x40}
      - {series: 'onetrip_partitions{job="y",site="tokyo"}', values: 4x40}
    alert_rule_test:
      - alertname: OnetripEpochChurn
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, job: x}
            exp_annotations: {summary: "A partition changed its epoch more than 20 times in 10 minutes."}

  - interval: 1m
    input_series:
      - {series: 'onetrip_lag_seconds{instance="a"}', values: 30x40}
      - {series: 'onetrip_lag_seconds{instance="b"}', values: 0.2x40}
    alert_rule_test:
      - alertname: OnetripReplicaLagging
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "A replica on a is 30s behind."}

  - interval: 1m
    input_series:
      - {series: 'onetrip_durable_lag_seconds{instance="a"}', values: 90x40}
      - {series: 'onetrip_lag_seconds{instance="a"}', values: 0.2x40}
      - {series: 'onetrip_durable_lag_seconds{instance="b"}', values: 90x40}
      - {series: 'onetrip_lag_seconds{instance="b"}', values: 86x40}
    alert_rule_test:
      - alertname: OnetripStoreLagging
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "A store on a has not been made durable for over a minute, so its log grows."}

  - interval: 1m
    input_series:
      - {series: 'onetrip_refund_lag_seconds{instance="a"}', values: 20x40}
      - {series: 'onetrip_refund_lag_seconds{instance="b"}', values: 0.8x40}
    alert_rule_test:
      - alertname: OnetripRefundsLate
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Refunds on a are 20s late, so counters include expired holds."}

  - interval: 1m
    input_series:
      - {series: 'onetrip_fsync_seconds_bucket{instance="a",le="0.02"}', values: 0+950x40}
      - {series: 'onetrip_fsync_seconds_bucket{instance="a",le="0.05"}', values: 0+1000x40}
      - {series: 'onetrip_fsync_seconds_bucket{instance="a",le="+Inf"}', values: 0+1000x40}
      - {series: 'onetrip_fsync_seconds_bucket{instance="b",le="0.02"}', values: 0+999x40}
      - {series: 'onetrip_fsync_seconds_bucket{instance="b",le="0.05"}', values: 0+1000x40}
      - {series: 'onetrip_fsync_seconds_bucket{instance="b",le="+Inf"}', values: 0+1000x40}
    alert_rule_test:
      - alertname: OnetripSlowFsync
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The p99 of fsync on a is above 20 ms."}

  - interval: 1m
    input_series:
      - {series: 'onetrip_disk_available_bytes{instance="a"}', values: 10x40}
      - {series: 'onetrip_disk_size_bytes{instance="a"}', values: 100x40}
      - {series: 'onetrip_disk_available_bytes{instance="b"}', values: 20x40}
      - {series: 'onetrip_disk_size_bytes{instance="b"}', values: 100x40}
    alert_rule_test:
      - alertname: OnetripDiskSpaceLow
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "The data disk of a has 10% free."}

  - interval: 1m
    input_series:
      - {series: 'onetrip_rollbacks_total{instance="a"}', values: _x15 1x20}
      - {series: 'onetrip_rollbacks_total{instance="b"}', values: 0x40}
    alert_rule_test:
      - alertname: OnetripDiskRolledBack
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a started with an older state of its disk than its peers had seen."}

  - interval: 1m
    input_series:
      - {series: 'onetrip_client_connections{instance="a"}', values: 900x40}
      - {series: 'onetrip_client_connection_limit{instance="a"}', values: 1000x40}
      - {series: 'onetrip_client_connections{instance="b"}', values: 700x40}
      - {series: 'onetrip_client_connection_limit{instance="b"}', values: 1000x40}
    alert_rule_test:
      - alertname: OnetripConnectionsNearLimit
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a has 90% of its client connections in use."}

  - interval: 1m
    input_series:
      - {series: 'onetrip_cached_rows_bytes{instance="a"}', values: 90x40}
      - {series: 'onetrip_cached_rows_limit_bytes{instance="a"}', values: 100x40}
      - {series: 'onetrip_cached_rows_bytes{instance="b"}', values: 80x40}
      - {series: 'onetrip_cached_rows_limit_bytes{instance="b"}', values: 100x40}
      - {series: 'onetrip_cached_rows_bytes{instance="empty"}', values: 0x40}
      - {series: 'onetrip_cached_rows_limit_bytes{instance="empty"}', values: 0x40}
    alert_rule_test:
      - alertname: OnetripCacheNearlyFull
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The rows of a fill 90% of their memory. From 95%, reads reach the disk."}

  - interval: 1m
    input_series:
      - {series: 'onetrip_clock_offset_seconds{instance="a"}', values: -2x40}
      - {series: 'onetrip_clock_offset_seconds{instance="b"}', values: 0.01x40}
    alert_rule_test:
      - alertname: OnetripClockSkew
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The wall clock of a differs from the cluster's by 2s."}

  - interval: 1m
    input_series:
      - {series: 'onetrip_clock_pending_step_seconds{job="onetrip", instance="a"}', values: 0x4 -7200x4}
      - {series: 'onetrip_clock_pending_step_seconds{job="onetrip", instance="b"}', values: 0x4 -7200x4}
    alert_rule_test:
      - {alertname: OnetripClockStep, eval_time: 4m}
      - alertname: OnetripClockStep
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: critical, job: onetrip}
            exp_annotations: {summary: "Most wall clocks have stepped by 2h 0m 0s, so absolute deadlines are refused."}

  - interval: 1m
    input_series:
      - {series: 'onetrip_suspended_proposals{job="onetrip", instance="a"}', values: 0 5 0 5x4}
    alert_rule_test:
      - {alertname: OnetripKeysSuspended, eval_time: 1m}
      - alertname: OnetripKeysSuspended
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, job: onetrip}
            exp_annotations: {summary: "Transactions wait for another partition, so their keys are refused."}

  - interval: 1m
    input_series:
      - {series: 'onetrip_certificate_expiry_timestamp_seconds{instance="a"}', values: 2500000x40}
      - {series: 'onetrip_certificate_expiry_timestamp_seconds{instance="b"}', values: 2700000x40}
    alert_rule_test:
      - alertname: OnetripCertificateExpiring
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "A certificate of a expires within 30 days."}

  - interval: 1m
    input_series:
      - {series: 'onetrip_reload_failed{instance="a",subject="users"}', values: 1x40}
      - {series: 'onetrip_reload_failed{instance="a",subject="certificate"}', values: 0x40}
    alert_rule_test:
      - alertname: OnetripReloadFailed
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, subject: users}
            exp_annotations: {summary: "a could not reload its users, and keeps the previous state."}

  - interval: 1m
    input_series:
      - {series: 'onetrip_digest_mismatches_total{instance="a"}', values: 0x10 1x30}
      - {series: 'onetrip_digest_mismatches_total{instance="b"}', values: 0x40}
    alert_rule_test:
      - alertname: OnetripDigestMismatch
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "a found replicas of a partition that hold different data."}

  - interval: 1m
    input_series:
      - {series: 'onetrip_digest_last_comparison_timestamp_seconds{instance="a"}', values: 60x40}
      - {series: 'onetrip_serving_partitions{instance="a",site="tokyo"}', values: 1x40}
      - {series: 'onetrip_digest_last_comparison_timestamp_seconds{instance="b"}', values: 0+60x40}
      - {series: 'onetrip_serving_partitions{instance="b"}', values: 1x40}
      - {series: 'onetrip_digest_last_comparison_timestamp_seconds{instance="empty"}', values: 0x40}
      - {series: 'onetrip_serving_partitions{instance="empty"}', values: 0x40}
    alert_rule_test:
      - alertname: OnetripDigestComparisonStalled
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The replicas on a have not been compared for over 10 minutes."}

  # One node is ready, then none is, and then none answers.
  - interval: 1m
    input_series:
      - {series: 'onetrip_ready{job="onetrip",instance="a"}', values: 1x10 0x10 stale}
      - {series: 'onetrip_ready{job="onetrip",instance="b"}', values: 0x21 stale}
    alert_rule_test:
      - alertname: OnetripClusterDown
        eval_time: 10m
      - alertname: OnetripClusterDown
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, job: onetrip}
            exp_annotations: {summary: "No node is known to be ready."}
      - alertname: OnetripClusterDown
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical, job: onetrip}
            exp_annotations: {summary: "No node is known to be ready."}

  # In x a partition is dead. In y a coordinator is not scraped, and a new node has a file with more partitions.
  - interval: 1m
    input_series:
      - {series: 'onetrip_ready{job="x",instance="a"}', values: 1x40}
      - {series: 'onetrip_sites{job="x",instance="a"}', values: 3x40}
      - {series: 'onetrip_cluster_partitions{job="x",instance="a"}', values: 2x40}
      - {series: 'onetrip_coordinated_partitions{job="x",instance="a"}', values: 1x40}
      - {series: 'onetrip_serving_partitions{job="x",instance="a"}', values: 1x40}
      - {series: 'onetrip_serving_partitions{job="x",instance="b"}', values: 1x40}
      - {series: 'onetrip_serving_partitions{job="x",instance="c"}', values: 1x40}
      - {series: 'onetrip_ready{job="y",instance="a"}', values: 1x40}
      - {series: 'onetrip_sites{job="y",instance="a"}', values: 3x40}
      - {series: 'onetrip_cluster_partitions{job="y",instance="a"}', values: 2x40}
      - {series: 'onetrip_coordinated_partitions{job="y",instance="a"}', values: 1x40}
      - {series: 'onetrip_serving_partitions{job="y",instance="a"}', values: 2x40}
      - {series: 'onetrip_serving_partitions{job="y",instance="b"}', values: 2x40}
      - {series: 'onetrip_ready{job="y",instance="new"}', values: 0x40}
      - {series: 'onetrip_sites{job="y",instance="new"}', values: 3x40}
      - {series: 'onetrip_cluster_partitions{job="y",instance="new"}', values: 4x40}
      - {series: 'onetrip_coordinated_partitions{job="y",instance="new"}', values: 0x40}
      - {series: 'onetrip_serving_partitions{job="y",instance="new"}', values: 0x40}
    alert_rule_test:
      - alertname: OnetripPartitionDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical, job: x}
            exp_annotations: {summary: "Partitions that are not known to serve: 1."}
