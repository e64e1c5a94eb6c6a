# Example Prometheus alert rules for a scrape job named "mendfs". docs/monitoring.md lists the metrics.
groups:
  - name: mendfs
    rules:
      - alert: MendfsMonitorDown
        expr: up{job="mendfs"} == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "mendfs monitor does not answer, so no other mendfs alert can fire"}
      - alert: MendfsSetUnavailable
        expr: mendfs_set_health == 2
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "set {{ $labels.set }} refuses reads and writes, of all clients or of some"}
      - alert: MendfsSetFull
        expr: mendfs_set_health == 3
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "set {{ $labels.set }} is full, and refuses new data"}
      - alert: MendfsSingleCopy
        expr: mendfs_set_single_copy_bytes > 0 and on(instance, set) sum by(instance, set) (mendfs_server_behind + 1 - mendfs_server_voting) > 1
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "set {{ $labels.set }} may have data with one reachable copy"}
      - alert: MendfsServerNotVoting
        expr: mendfs_server_voting == 0
        for: 15m  # Longer than a reboot.
        labels: {severity: warning}
        annotations: {summary: "server {{ $labels.server }} does not vote"}
      - alert: MendfsServerSlow
        expr: avg_over_time(mendfs_server_slow[5m]) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "server {{ $labels.server }} answers far later than its peers"}
      - alert: MendfsServerFlapping
        expr: mendfs_server_flapping == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "server {{ $labels.server }} repeatedly stops voting"}
      - alert: MendfsNoSpareLeft
        expr: mendfs_free_spares == 0 and mendfs_spares > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "no spare is left, so the next dead disk needs an operator"}
      - alert: MendfsSpareUnusable
        expr: mendfs_spare_usable == 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "server {{ $labels.server }} is in no set, and is down or has a dead disk"}
      - alert: MendfsReplacementLimited
        expr: mendfs_replacement_limited == 1
        labels: {severity: warning}
        annotations: {summary: "too many servers have been silent or slow at once, so spares replace only dead disks"}
      - alert: MendfsClientsCannotReachServer
        expr: mendfs_failing_clients > 0 and mendfs_server_voting == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} clients cannot reach server {{ $labels.server }}"}
      - alert: MendfsRepairStalled
        expr: mendfs_server_behind == 1 and increase(mendfs_healed_records_total[10m]) + increase(mendfs_healed_bytes_total[10m]) == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "server {{ $labels.server }} has a backlog and repairs nothing"}
      - alert: MendfsDiskAlmostFull
        expr: mendfs_available_bytes / mendfs_capacity_bytes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "server {{ $labels.server }} has less than 10% of its disk free"}
      - alert: MendfsDamagedBlobs
        expr: increase(mendfs_damaged_blobs_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "the disk of server {{ $labels.server }} returned damaged data"}
      - alert: MendfsLostRecords
        expr: mendfs_lost_records > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "no peer has restored the records that server {{ $labels.server }} lost from its index"}
      - alert: MendfsSlowWrites
        expr: histogram_quantile(0.99, rate(mendfs_request_duration_seconds_bucket{request="write"}[5m])) > 0.2
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "the 99th percentile of writes on server {{ $labels.server }} exceeds 200 ms"}
