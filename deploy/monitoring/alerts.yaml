# docs/operations.md says what to do about each alert.
groups:
  - name: roomd
    rules:
      - alert: RoomdShardUnavailable
        # Standbys count too, because no controller is active without the system shard.
        expr: min(roomd_controller_shards{state="unavailable"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} shards have no leader."}

      - alert: RoomdNoActiveController
        expr: absent(roomd_controller_active == 1)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: No controller is active.}

      - alert: RoomdRoleMissing
        expr: max by (role) (roomd_controller_nodes{role=~"gateway|host", state="active"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No {{ $labels.role }} is active."}

      - alert: RoomdSocketsFailing
        expr: sum by (cause) (rate(roomd_gateway_closes_total{cause=~"handoff_timeout|stall_timeout|output_lost|output_lag|gateway_removed"}[2m])) > 1
        for: 3m
        labels: {severity: critical}
        annotations: {summary: "Gateways close {{ $value | humanize }} sockets/s with the cause {{ $labels.cause }}."}

      - alert: RoomdClientsRefused
        expr: sum by (cause) (rate(roomd_gateway_refusals_total{cause=~"overload|socket_limit|handshake_rate|pending_handshakes|not_member|key_unavailable"}[2m])) > 1
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Gateways refuse {{ $value | humanize }} clients/s with the cause {{ $labels.cause }}."}

      - alert: RoomdDiskFilling
        # The offset keeps the first hours of a new store from being extrapolated.
        expr: roomd_store_disk_free_bytes < 2^31 or (predict_linear(roomd_store_disk_free_bytes[6h], 12 * 3600) < 0 and roomd_store_disk_free_bytes offset 6h)
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "Store {{ $labels.instance }} has under 2 GiB free, or will be full in 12 hours."}

      - alert: RoomdNodeNotReady
        # Service discovery chooses the job's name, so a node is also recognized by its earlier scrapes.
        expr: >-
          up{job="roomd"} == 0
          or (up == 0 and on (job, instance) last_over_time(roomd_node_info[1d]))
          or roomd_node_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is down or not ready."}

      - alert: RoomdProblemReported
        # This covers the nodes that service discovery no longer lists.
        expr: max(roomd_controller_problems and on (instance) roomd_controller_active == 1) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The status lists {{ $value }} problems."}

      - alert: RoomdShardDegraded
        expr: sum(roomd_controller_shards{state=~"degraded|moving"} and on (instance) roomd_controller_active == 1) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} shards have a replica that is missing or behind."}

      - alert: RoomdDiskErrors
        # Damage is often found at startup, before the first scrape, where increase() misses it.
        expr: >-
          increase(roomd_store_raft_log_errors_total[1h]) > 0
          or increase(roomd_store_raft_damaged_replicas_total[1h]) > 0
          or roomd_store_unrepairable_damage > 0
          or (roomd_store_raft_damaged_replicas_total + roomd_store_raft_log_errors_total > 0 and time() - process_start_time_seconds < 3600)
        labels: {severity: warning}
        annotations: {summary: "Store {{ $labels.instance }} failed a write or found a damaged replica."}

      - alert: RoomdEditLatencyHigh
        expr: histogram_quantile(0.99, sum by (le) (rate(roomd_gateway_commit_latency_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The p99 latency of edits is {{ $value | humanizeDuration }}."}

      - alert: RoomdDiskSlow
        expr: histogram_quantile(0.99, rate(roomd_store_raft_log_sync_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The p99 log sync of store {{ $labels.instance }} takes {{ $value | humanizeDuration }}."}

      - alert: RoomdMovePauseHigh
        expr: histogram_quantile(0.99, sum by (le) (rate(roomd_host_move_pause_seconds_bucket[2m]))) > 0.5
        for: 3m
        labels: {severity: warning}
        annotations: {summary: "The p99 pause of planned moves is {{ $value | humanizeDuration }}."}

      - alert: RoomdHostsEvicted
        # increase() misses the events before the first scrape, so a young process counts from zero.
        expr: >-
          sum(
            (roomd_controller_evictions_total{role="host"} > 0 and on (instance) time() - process_start_time_seconds < 900)
            or increase(roomd_controller_evictions_total{role="host"}[15m])
          ) > 3
        labels: {severity: warning}
        annotations: {summary: "{{ $value | humanize }} hosts were removed as failed in 15 minutes."}

      - alert: RoomdApplicationFailing
        expr: max(roomd_controller_isolated_rooms{state="confirmed"} and on (instance) roomd_controller_active == 1) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} rooms are isolated until they are released."}

      - alert: RoomdBackupBehind
        # The second term covers a backup that has stopped, for a day.
        expr: >-
          roomd_backup_lag_seconds > 10
          or (last_over_time(roomd_backup_lag_seconds[1d]) unless on () roomd_backup_lag_seconds)
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The continuous backup has stopped, or lacks more than 10 s of edits."}

      - alert: RoomdTurnsFailing
        # As in the status, one or two rooms are no evidence against a build.
        expr: >-
          max by (build) (roomd_controller_build_rooms{state="failing"}) >= 3
          and max by (build) (roomd_controller_build_rooms{state="failing"}) >= 0.01 * max by (build) (roomd_controller_build_rooms{state="busy"})
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Turns fail in {{ $value }} rooms of build {{ $labels.build }}."}

      - alert: RoomdRolloutAborted
        expr: max(roomd_controller_rollout_hosts{state="aborted"}) > 0
        labels: {severity: warning}
        annotations: {summary: "A rollout was aborted, and {{ $value }} hosts still run its build."}
