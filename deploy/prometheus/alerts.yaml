# Alerts for one cluster, whose nodes are scraped as the job "switchyard".
groups:
  - name: switchyard
    rules:
      - alert: SwitchyardStuck
        expr: switchyard_stuck > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Something that {{ $labels.instance }} sees makes no progress. Its /healthz says what.

      - alert: SwitchyardAppendsFailing
        expr: sum(rate(switchyard_appends_total{outcome="unknown"}[1m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Gateways are giving up on appends. Run switchyard status.

      - alert: SwitchyardMetadataMajorityLost
        expr: min(switchyard_metadata_members{state="down"} / ignoring (state) switchyard_metadata_members{state="up"}) >= 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No node reaches a majority of the metadata store, so no log can be handed over.

      - alert: SwitchyardDiskSick
        expr: switchyard_disk_sick > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The disk of {{ $labels.instance }} is full, has failed or has stalled.

      - alert: SwitchyardNodeDown
        expr: up{job="switchyard"} == 0 or switchyard_serving == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not serve. Start it again, or retire it."

      - alert: SwitchyardPeerUnreachable
        expr: switchyard_peers{state="down"} > on () group_left () min(switchyard_peers{state="down"})
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach a node that others can."

      - alert: SwitchyardUnderReplicated
        expr: min(switchyard_under_replicated_segments) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} segments lack a copy."

      - alert: SwitchyardRepairStalled
        expr: min(switchyard_under_replicated_bytes) > 0 and sum(rate(switchyard_copied_bytes_total[5m])) == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Segments lack a copy, and no node is making one. switchyard status says why.

      - alert: SwitchyardDiskFilling
        expr: switchyard_disk_free_bytes / (switchyard_disk_free_bytes + switchyard_disk_used_bytes) < 0.15
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its space left. Trim a log or add a node."

      - alert: SwitchyardSlowAppends
        expr: histogram_quantile(0.99, sum by (le) (rate(switchyard_append_wait_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: One append in a hundred waits {{ $value | humanizeDuration }} or more.

      - alert: SwitchyardCertificateExpires
        expr: switchyard_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}. Renew it with switchyard certs.

      - alert: SwitchyardOverloaded
        expr: rate(switchyard_refusals_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing appends."

      - alert: SwitchyardFlapping
        expr: sum(increase(switchyard_handover_pause_seconds_count{reason=~"takeover|failure"}[15m])) > 5 * count(max by (log) (switchyard_log_tail))
        labels: {severity: warning}
        annotations:
          summary: Logs keep being handed over for failures. switchyard chain LOG gives the reasons.

      - alert: SwitchyardReaderBehind
        expr: max by (log) (switchyard_log_tail) - min by (log) (switchyard_log_reader_position) > 1e6
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A reader of {{ $labels.log }} is {{ $value | humanize }} entries behind.
