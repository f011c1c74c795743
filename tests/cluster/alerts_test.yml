# For `promtool test rules`. Each cause starts at 60m: its alert is absent at 55m and fires at 100m.
rule_files: [../../packaging/monitoring/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - series: walbd_cluster_volumes{job="walbd",health="unavailable"}
        values: 0x59 2x70
    alert_rule_test:
      - {alertname: WalbdVolumeUnavailable, eval_time: 55m}
      - alertname: WalbdVolumeUnavailable
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: critical, job: walbd}
            exp_annotations:
              summary: "2 volumes cannot serve requests"
  - interval: 1m
    input_series:
      - series: walbd_cluster_single_copy_volumes{job="walbd"}
        values: 0x59 2x70
    alert_rule_test:
      - {alertname: WalbdSingleCopy, eval_time: 55m}
      - alertname: WalbdSingleCopy
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: critical, job: walbd}
            exp_annotations:
              summary: "2 volumes have at most one current replica"
  - interval: 1m
    input_series:
      - series: walbd_cluster_volumes{job="walbd",health="degraded"}
        values: 0x34 2x19 0x4 2x70
    alert_rule_test:
      - {alertname: WalbdVolumeDegraded, eval_time: 55m}
      - alertname: WalbdVolumeDegraded
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning, job: walbd}
            exp_annotations:
              summary: "2 volumes lack a current replica"
  - interval: 1m
    input_series:
      - series: walbd_controller_survey_age_seconds{job="walbd"}
        values: 40x59
    alert_rule_test:
      - {alertname: WalbdNoController, eval_time: 55m}
      - alertname: WalbdNoController
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "No controller has surveyed the cluster, so nothing is repaired"
  - interval: 1m
    input_series:
      - series: walbd_cluster_mass_outage{job="walbd"}
        values: 0x59 1x70
    alert_rule_test:
      - {alertname: WalbdMassOutage, eval_time: 55m}
      - alertname: WalbdMassOutage
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: critical, job: walbd}
            exp_annotations:
              summary: "So many nodes are down that replacements are delayed"
  - interval: 1m
    input_series:
      - series: walbd_controller_repairs{job="walbd",state="failed"}
        values: 0x59 2x70
    alert_rule_test:
      - {alertname: WalbdRepairFailing, eval_time: 55m}
      - alertname: WalbdRepairFailing
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning, job: walbd}
            exp_annotations:
              summary: "2 volumes cannot be repaired"
  - interval: 1m
    input_series:
      - series: up{job="walbd",instance="a:9740"}
        values: 1x59 0x70
      - series: up{job="other"}
        values: 0x59 0x70
    alert_rule_test:
      - {alertname: WalbdProcessDown, eval_time: 55m}
      - alertname: WalbdProcessDown
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning, job: walbd, instance: "a:9740"}
            exp_annotations:
              summary: "a:9740 does not answer scrapes"
  - interval: 1m
    input_series:
      - series: walbd_loop_responsive{job="walbd",process="node0",loop="store0"}
        values: 1x59 0x70
    alert_rule_test:
      - {alertname: WalbdLoopStuck, eval_time: 55m}
      - alertname: WalbdLoopStuck
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: critical, job: walbd, process: node0, loop: store0}
            exp_annotations:
              summary: "Loop store0 of node0 is stuck"
  - interval: 1m
    input_series:
      - series: walbd_store_up{job="walbd",process="node0",store="a:7400"}
        values: 1x59 0x70
    alert_rule_test:
      - {alertname: WalbdStoreDown, eval_time: 55m}
      - alertname: WalbdStoreDown
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning, job: walbd, process: node0, store: "a:7400"}
            exp_annotations:
              summary: "Store a:7400 of node0 does not serve"
  - interval: 1m
    input_series:
      - series: walbd_store_checksum_errors_total{job="walbd",process="node0",store="a:7400"}
        values: 3x59 4x70
    alert_rule_test:
      - {alertname: WalbdChecksumErrors, eval_time: 55m}
      - alertname: WalbdChecksumErrors
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning, job: walbd, process: node0, store: "a:7400"}
            exp_annotations:
              summary: "Store a:7400 of node0 returned damaged data"
  - interval: 1m
    input_series:
      - series: walbd_events_total{job="walbd",process="node0",event="replica.diverged"}
        values: _x60 1x70
    alert_rule_test:
      - {alertname: WalbdReplicaDiverged, eval_time: 55m}
      - alertname: WalbdReplicaDiverged
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: critical, job: walbd, process: node0, event: replica.diverged}
            exp_annotations:
              summary: "A writer's log conflicts with committed data on node0"
  - interval: 1m
    input_series:
      - series: walbd_events_total{job="walbd",process="gateway0",event="gateway.slow_request"}
        values: 1x59 1+6x70
    alert_rule_test:
      - {alertname: WalbdRequestsStalled, eval_time: 55m}
      - alertname: WalbdRequestsStalled
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: critical, job: walbd, process: gateway0, event: gateway.slow_request}
            exp_annotations:
              summary: "Requests on gateway0 wait for more than a second"
  # Prometheus's default scrape interval, with evaluations between the samples. gateway1 has one slow request.
  - interval: 61s
    input_series:
      - series: walbd_events_total{job="walbd",process="gateway0",event="gateway.slow_request"}
        values: 1x59 1+6x70
      - series: walbd_events_total{job="walbd",process="gateway1",event="gateway.slow_request"}
        values: 1x95 2x30
    alert_rule_test:
      - {alertname: WalbdRequestsStalled, eval_time: 55m}
      - alertname: WalbdRequestsStalled
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: critical, job: walbd, process: gateway0, event: gateway.slow_request}
            exp_annotations:
              summary: "Requests on gateway0 wait for more than a second"
  - interval: 1m
    input_series:
      - series: walbd_gateway_stalled_volumes{job="walbd",process="gateway0"}
        values: 0x59 2x70
    alert_rule_test:
      - {alertname: WalbdVolumeStalled, eval_time: 55m}
      - alertname: WalbdVolumeStalled
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: critical, job: walbd, process: gateway0}
            exp_annotations:
              summary: "2 volumes on gateway0 wait for their replicas, or have a waiting VM"
  - interval: 1m
    input_series:
      - series: walbd_etcd_alarms{job="walbd",process="controller0"}
        values: 0x59 1x70
    alert_rule_test:
      - {alertname: WalbdEtcdAlarm, eval_time: 55m}
      - alertname: WalbdEtcdAlarm
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: critical, job: walbd}
            exp_annotations:
              summary: "etcd refuses writes, so nothing is repaired"
  - interval: 1m
    input_series:
      - series: walbd_gateway_request_duration_seconds_bucket{job="walbd",process="gateway0",operation="write",le="0.016384"}
        values: 0+100x59 6000+90x70
      - series: walbd_gateway_request_duration_seconds_bucket{job="walbd",process="gateway0",operation="write",le="0.131072"}
        values: 0+100x59 6000+100x70
      - series: walbd_gateway_request_duration_seconds_bucket{job="walbd",process="gateway0",operation="write",le="+Inf"}
        values: 0+100x59 6000+100x70
    alert_rule_test:
      - {alertname: WalbdHighLatency, eval_time: 55m}
      - alertname: WalbdHighLatency
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning, job: walbd, process: gateway0, operation: write}
            exp_annotations:
              summary: "The p99 write latency on gateway0 is above 50 ms"
  - interval: 1m
    input_series:
      - series: walbd_store_journal_write_duration_seconds_bucket{job="walbd",process="node0",store="a:7400",le="0.016384"}
        values: 0+100x59 6000+90x70
      - series: walbd_store_journal_write_duration_seconds_bucket{job="walbd",process="node0",store="a:7400",le="0.131072"}
        values: 0+100x59 6000+100x70
      - series: walbd_store_journal_write_duration_seconds_bucket{job="walbd",process="node0",store="a:7400",le="+Inf"}
        values: 0+100x59 6000+100x70
    alert_rule_test:
      - {alertname: WalbdSlowDisk, eval_time: 55m}
      - alertname: WalbdSlowDisk
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning, job: walbd, process: node0, store: "a:7400"}
            exp_annotations:
              summary: "The p99 journal write of store a:7400 of node0 is above 20 ms"
  - interval: 1m
    input_series:
      - series: walbd_store_throttle_delay_seconds_total{job="walbd",process="node0",store="a:7400"}
        values: 0+20x59 1200+40x70
    alert_rule_test:
      - {alertname: WalbdWritesThrottled, eval_time: 55m}
      - alertname: WalbdWritesThrottled
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning, job: walbd, process: node0, store: "a:7400"}
            exp_annotations:
              summary: "Store a:7400 of node0 delays writes most of the time"
  - interval: 1m
    input_series:
      - series: walbd_store_allocated_bytes{job="walbd",process="node0",store="a:7400"}
        values: 95x59 95x70
      - series: walbd_store_capacity_bytes{job="walbd",process="node0",store="a:7400"}
        values: 100x59 100x70
      - series: walbd_store_reserved_bytes{job="walbd",process="node0",store="a:7400"}
        values: 100x59 200x70
    alert_rule_test:
      - {alertname: WalbdStoreAlmostFull, eval_time: 55m}
      - alertname: WalbdStoreAlmostFull
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: critical, job: walbd, process: node0, store: "a:7400"}
            exp_annotations:
              summary: "Overcommitted store a:7400 of node0 is over 90% allocated"
  - interval: 1m
    input_series:
      - series: walbd_store_reserved_bytes{job="walbd",process="node0",store="a:7400"}
        values: 80x59 90x70
      - series: walbd_store_reservable_bytes{job="walbd",process="node0",store="a:7400"}
        values: 100x59 100x70
    alert_rule_test:
      - {alertname: WalbdClusterAlmostFull, eval_time: 55m}
      - alertname: WalbdClusterAlmostFull
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning, job: walbd}
            exp_annotations:
              summary: "Over 85% of the cluster's space is reserved"
  - interval: 1m
    input_series:
      - series: walbd_certificate_expiry_timestamp_seconds{job="walbd",process="node0"}
        values: 2595600x130
    alert_rule_test:
      - {alertname: WalbdCertificateExpiring, eval_time: 55m}
      - alertname: WalbdCertificateExpiring
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning, job: walbd, process: node0}
            exp_annotations:
              summary: "The certificate of node0 expires within 30 days"
