# Alerts for one cluster, whose nodes are scraped as the job "switchyard".
groups:
  - name: switchyard
    rules:
      # These three fire on what switchyard status and /healthz show. The rest give detail, or look at trends.
      - alert: SwitchyardLogStopped
        expr: max(switchyard_stopped_logs) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} logs do not serve. Run switchyard status, which says what to do."
          runbook_url: https://github.com/switchyard-log/switchyard/blob/main/docs/runbooks.md#log_stopped

      - alert: SwitchyardUnhealthy
        expr: max(switchyard_stuck) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The cluster has {{ $value }} problems. Run switchyard status, which says what to do.
          runbook_url: https://github.com/switchyard-log/switchyard/blob/main/docs/runbooks.md#what-status-says

      - alert: SwitchyardWarning
        expr: max(switchyard_warnings) > 0
        for: 10m
        labels: {severity: info}
        annotations:
          summary: Something will go wrong, such as an access token that expires. Run switchyard status.
          runbook_url: https://github.com/switchyard-log/switchyard/blob/main/docs/runbooks.md#what-status-says

      # A node that is down or cannot start reports no problems, so those three say nothing once every node is.
      - alert: SwitchyardClusterDown
        expr: absent(switchyard_serving == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No node serves, or Prometheus reaches none. Start the nodes, and run switchyard status.
          runbook_url: https://github.com/switchyard-log/switchyard/blob/main/docs/runbooks.md#store_no_majority

      - alert: SwitchyardMetadataStoreFilling
        expr: switchyard_metadata_size_bytes / switchyard_metadata_quota_bytes > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The metadata store on {{ $labels.instance }} is {{ $value | humanizePercentage }} full. Trim logs that have very many segments.
          runbook_url: https://github.com/switchyard-log/switchyard/blob/main/docs/runbooks.md#too_many_segments

      - alert: SwitchyardDamageFound
        expr: increase(switchyard_disk_damage_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found damage in a copy. That is repaired, but check the disk."
          runbook_url: https://github.com/switchyard-log/switchyard/blob/main/docs/runbooks.md#disk_errors

      - alert: SwitchyardAppendsFailing
        expr: sum(rate(switchyard_appends_total{outcome="unknown"}[1m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Gateways are giving up on appends. Run switchyard status.
          runbook_url: https://github.com/switchyard-log/switchyard/blob/main/docs/runbooks.md#log_stopped

      - alert: SwitchyardMetadataMajorityLost
        expr: min(switchyard_metadata_members{state="down"} / ignoring (state) switchyard_metadata_members{state="up"}) >= 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No node reaches a majority of the metadata store, so no log can be handed over.
          runbook_url: https://github.com/switchyard-log/switchyard/blob/main/docs/runbooks.md#store_no_majority

      - alert: SwitchyardDiskDegraded
        expr: switchyard_disk_degraded > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The disk of {{ $labels.instance }} is full, hung, dead or far slower than the others. Run switchyard status.
          runbook_url: https://github.com/switchyard-log/switchyard/blob/main/docs/runbooks.md#disk_bad

      - alert: SwitchyardNodeDown
        expr: up{job="switchyard"} == 0 or switchyard_serving == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not serve. Start it again, or retire it."
          runbook_url: https://github.com/switchyard-log/switchyard/blob/main/docs/runbooks.md#node_down

      - alert: SwitchyardPeerUnreachable
        expr: switchyard_peers{state="down"} > on () group_left () min(switchyard_peers{state="down"})
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach a node that others can."
          runbook_url: https://github.com/switchyard-log/switchyard/blob/main/docs/runbooks.md#link_down

      - alert: SwitchyardUnderReplicated
        expr: min(switchyard_under_replicated_segments) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} segments lack a copy."
          runbook_url: https://github.com/switchyard-log/switchyard/blob/main/docs/runbooks.md#under_replicated

      - alert: SwitchyardRepairStalled
        expr: min(switchyard_under_replicated_bytes) > 0 and sum(rate(switchyard_copied_bytes_total[5m])) == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Segments lack a copy, and no node is making one. switchyard status says why.
          runbook_url: https://github.com/switchyard-log/switchyard/blob/main/docs/runbooks.md#repair_failing

      - alert: SwitchyardDiskFilling
        expr: switchyard_disk_free_bytes / (switchyard_disk_free_bytes + switchyard_disk_used_bytes) < 0.15
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its space left. Trim a log or add a node."
          runbook_url: https://github.com/switchyard-log/switchyard/blob/main/docs/runbooks.md#disk_full

      - alert: SwitchyardSlowAppends
        expr: histogram_quantile(0.99, sum by (le) (rate(switchyard_append_latency_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: One append in a hundred waits {{ $value | humanizeDuration }} or more.
          runbook_url: https://github.com/switchyard-log/switchyard/blob/main/docs/runbooks.md#log_overloaded

      - alert: SwitchyardCertificateExpires
        expr: switchyard_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}. Renew it with switchyard certs.
          runbook_url: https://github.com/switchyard-log/switchyard/blob/main/docs/runbooks.md#certificate_expiry

      - alert: SwitchyardOverloaded
        expr: rate(switchyard_refusals_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing appends or reads."
          runbook_url: https://github.com/switchyard-log/switchyard/blob/main/docs/runbooks.md#log_overloaded

      - alert: SwitchyardFlapping
        expr: sum(increase(switchyard_handover_pause_seconds_count{reason=~"takeover|failure"}[15m])) > 5 * count(max by (log) (switchyard_log_tail))
        labels: {severity: warning}
        annotations:
          summary: Logs keep being handed over for failures. switchyard chain LOG gives the reasons.
          runbook_url: https://github.com/switchyard-log/switchyard/blob/main/docs/runbooks.md#link_down

      - alert: SwitchyardReaderBehind
        expr: max by (log) (switchyard_log_tail) - min by (log) (switchyard_log_reader_position) > 1e6
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A reader of {{ $labels.log }} is {{ $value | humanize }} entries behind.
          runbook_url: https://github.com/switchyard-log/switchyard/blob/main/docs/runbooks.md#read_failing
