# Run with `make test-alerts`.
rule_files: [alerts.yaml]
tests:
  - name: a dead node is found under any job name
    interval: 1m
    input_series:
      - {series: 'up{job="pods", instance="host"}', values: 1 1 0x10}
      - {series: 'roomd_node_info{job="pods", instance="host", role="host"}', values: 1 1 stale}
      - {series: 'up{job="pods", instance="unrelated"}', values: 1 1 0x10}
    alert_rule_test:
      - alertname: RoomdNodeNotReady
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, job: pods, instance: host}
            exp_annotations: {summary: host is down or not ready.}

  - name: evictions before the first scrape count for 15 minutes
    interval: 1m
    input_series:
      - {series: 'roomd_controller_evictions_total{instance="a", role="host", reason="exit"}', values: 4x20}
      - {series: 'process_start_time_seconds{instance="a"}', values: 0x20}
    alert_rule_test:
      - alertname: RoomdHostsEvicted
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: 4 hosts were removed as failed in 15 minutes.}
      - {alertname: RoomdHostsEvicted, eval_time: 16m}

  - name: a cluster without hosts is critical
    interval: 1m
    input_series:
      - {series: 'roomd_controller_nodes{role="host", state="active"}', values: 2 0x5}
      - {series: 'roomd_controller_nodes{role="gateway", state="active"}', values: 2x6}
    alert_rule_test:
      - alertname: RoomdRoleMissing
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, role: host}
            exp_annotations: {summary: No host is active.}

  - name: a continuous backup that stops is reported
    interval: 1m
    input_series:
      - {series: 'roomd_backup_lag_seconds{instance="backup"}', values: 2x4 stale}
    alert_rule_test:
      - {alertname: RoomdBackupBehind, eval_time: 4m}
      - alertname: RoomdBackupBehind
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, instance: backup}
            exp_annotations: {summary: "The continuous backup has stopped, or lacks more than 10 s of edits."}

  - name: a build fails if several rooms and at least 1% of its rooms do
    interval: 1m
    input_series:
      - {series: 'roomd_controller_build_rooms{build="bad", state="failing"}', values: 12x3}
      - {series: 'roomd_controller_build_rooms{build="bad", state="busy"}', values: 40x3}
      - {series: 'roomd_controller_build_rooms{build="small", state="failing"}', values: 1x3}
      - {series: 'roomd_controller_build_rooms{build="small", state="busy"}', values: 1x3}
      - {series: 'roomd_controller_build_rooms{build="large", state="failing"}', values: 12x3}
      - {series: 'roomd_controller_build_rooms{build="large", state="busy"}', values: 4000x3}
      - {series: 'roomd_controller_rollout_hosts{state="aborted"}', values: 0 2 2 0}
    alert_rule_test:
      - alertname: RoomdTurnsFailing
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, build: bad}
            exp_annotations: {summary: Turns fail in 12 rooms of build bad.}
      - alertname: RoomdRolloutAborted
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A rollout was aborted, and 2 hosts still run its build."}
      - {alertname: RoomdRolloutAborted, eval_time: 3m}
