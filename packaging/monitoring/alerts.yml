# The scrape job is expected to be named "walbd". docs/operations.md has a runbook for each alert.
groups:
  - name: walbd
    rules:
      - alert: WalbdVolumeUnavailable
        expr: max by (job) (walbd_cluster_volumes{health="unavailable"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} volumes cannot serve requests"
      - alert: WalbdSingleCopy
        expr: max by (job) (walbd_cluster_single_copy_volumes) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} volumes have at most one current replica"
      - alert: WalbdVolumeDegraded
        expr: max by (job) (walbd_cluster_volumes{health="degraded"}) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} volumes lack a current replica"
      - alert: WalbdNoController
        expr: absent(walbd_controller_survey_age_seconds < 300)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "No controller has surveyed the cluster, so nothing is repaired"
      - alert: WalbdEtcdAlarm
        expr: max by (job) (walbd_etcd_alarms) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "etcd refuses writes, so nothing is repaired"
      - alert: WalbdMassOutage
        expr: max by (job) (walbd_cluster_mass_outage) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "So many nodes are down that replacements are delayed"
      - alert: WalbdRepairFailing
        expr: max by (job) (walbd_controller_repairs{state="failed"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} volumes cannot be repaired"
      - alert: WalbdProcessDown
        expr: up{job="walbd"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes"
      - alert: WalbdLoopStuck
        expr: walbd_loop_responsive == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Loop {{ $labels.loop }} of {{ $labels.process }} is stuck"
      - alert: WalbdStoreDown
        expr: walbd_store_up == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Store {{ $labels.store }} of {{ $labels.process }} does not serve"
      - alert: WalbdChecksumErrors
        expr: increase(walbd_store_checksum_errors_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Store {{ $labels.store }} of {{ $labels.process }} returned damaged data"
      - alert: WalbdReplicaDiverged
        expr: walbd_events_total{event="replica.diverged"} > 0
        labels: {severity: critical}
        annotations:
          summary: "A writer's log conflicts with committed data on {{ $labels.process }}"
      - alert: WalbdVolumeStalled
        expr: walbd_gateway_stalled_volumes > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} volumes on {{ $labels.process }} wait for their replicas, or have a waiting VM"
      # The range holds two samples at a scrape interval of 1 minute. One slow request does not outlast `for`.
      - alert: WalbdRequestsStalled
        expr: rate(walbd_events_total{event="gateway.slow_request"}[3m]) > 0
        for: 4m
        labels: {severity: critical}
        annotations:
          summary: "Requests on {{ $labels.process }} wait for more than a second"
      - alert: WalbdHighLatency
        expr: >-
          histogram_quantile(0.99,
          rate(walbd_gateway_request_duration_seconds_bucket[5m])) > 0.05
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The p99 {{ $labels.operation }} latency on {{ $labels.process }} is above 50 ms"
      - alert: WalbdSlowDisk
        expr: >-
          histogram_quantile(0.99,
          rate(walbd_store_journal_write_duration_seconds_bucket[5m])) > 0.02
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The p99 journal write of store {{ $labels.store }} of {{ $labels.process }} is above 20 ms"
      - alert: WalbdWritesThrottled
        expr: rate(walbd_store_throttle_delay_seconds_total[5m]) > 0.5
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Store {{ $labels.store }} of {{ $labels.process }} delays writes most of the time"
      - alert: WalbdStoreAlmostFull
        expr: >-
          walbd_store_allocated_bytes / walbd_store_capacity_bytes > 0.9
          and walbd_store_reserved_bytes > walbd_store_capacity_bytes
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Overcommitted store {{ $labels.store }} of {{ $labels.process }} is over 90% allocated"
      - alert: WalbdClusterAlmostFull
        expr: >-
          sum by (job) (walbd_store_reserved_bytes)
          / sum by (job) (walbd_store_reservable_bytes) > 0.85
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Over 85% of the cluster's space is reserved"
      - alert: WalbdCertificateExpiring
        expr: walbd_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.process }} expires within 30 days"
