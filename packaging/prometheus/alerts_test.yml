# promtool test rules alerts_test.yml. Each alert has a case that fires it, and one that nearly does.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="pageferry-agent",instance="a"}', values: 0x20}
      - {series: 'up{job="pageferry-agent",instance="rebooted"}', values: 0x6 1x14}
      - {series: 'up{job="other",instance="a"}', values: 0x20}
    alert_rule_test:
      - {alertname: PageferryAgentDown, eval_time: 5m}
      - alertname: PageferryAgentDown
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, job: pageferry-agent}
            exp_annotations: {summary: "The agent on a cannot be scraped."}

  - interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{job="pageferry-agent",instance="a"}', values: 0+60x5}
      - {series: 'process_start_time_seconds{job="pageferry-agent",instance="upgraded"}', values: 0 0 90x3}
    alert_rule_test:
      - alertname: PageferryAgentRestarting
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, job: pageferry-agent}
            exp_annotations: {summary: "The agent on a keeps restarting."}

  - interval: 1m
    input_series:
      - {series: 'pageferry_last_migration_timestamp_seconds{instance="a",result="lost"}', values: _ 60x70}
      - {series: 'pageferry_last_migration_timestamp_seconds{instance="a",result="failed"}', values: 60x70}
    alert_rule_test:
      - {alertname: PageferryVmLost, eval_time: 65m}
      - alertname: PageferryVmLost
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a, result: lost}
            exp_annotations: {summary: "A VM was lost on its way to or from a."}
      - {alertname: PageferryVmMayBeLost, eval_time: 1m}

  - interval: 1m
    input_series:
      - {series: 'pageferry_last_migration_timestamp_seconds{instance="a",result="unknown"}', values: _ 60x70}
    alert_rule_test:
      - {alertname: PageferryVmMayBeLost, eval_time: 65m}
      - alertname: PageferryVmMayBeLost
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, result: unknown}
            exp_annotations: {summary: "The agent on a does not know what became of a VM that was moving."}

  - interval: 1m
    input_series:
      - {series: 'pageferry_migration_longest_wait_seconds{vm="db",peer="a"}', values: 0.35 30}
    alert_rule_test:
      - {alertname: PageferryVmStalled, eval_time: 0m}
      - alertname: PageferryVmStalled
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, vm: db, peer: a}
            exp_annotations: {summary: "A vCPU of db has waited over 10 s for memory from a."}

  - interval: 1m
    input_series:
      - {series: 'pageferry_migration_waiting{vm="db",phase="postcopy"}', values: 0 1 1}
      - {series: 'pageferry_migration_waiting{vm="web",phase="precopy"}', values: 1 1 1}
    alert_rule_test:
      - {alertname: PageferryMigrationStuck, eval_time: 1m}
      - alertname: PageferryMigrationStuck
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, vm: db, phase: postcopy}
            exp_annotations: {summary: "db is stuck in postcopy, and may be frozen."}

  - interval: 1m
    input_series:
      - {series: 'pageferry_migration_waiting{vm="db",phase="prepare"}', values: 1x6}
      - {series: 'pageferry_migration_waiting{vm="web",phase="precopy"}', values: 1 0x5}
    alert_rule_test:
      - {alertname: PageferryMigrationOrphaned, eval_time: 4m}
      - alertname: PageferryMigrationOrphaned
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, vm: db, phase: prepare}
            exp_annotations: {summary: "The migration of db has lost touch with its VMM or its peer."}

  - interval: 1m
    input_series:
      - {series: 'pageferry_migration_phase_seconds{vm="db",phase="postcopy"}', values: 0+60x70}
      - {series: 'pageferry_migration_phase_seconds{vm="web",phase="precopy"}', values: 0+60x70}
    alert_rule_test:
      - {alertname: PageferryMigrationSlow, eval_time: 14m}
      - alertname: PageferryMigrationSlow
        eval_time: 61m
        exp_alerts:
          - exp_labels: {severity: warning, vm: db, phase: postcopy}
            exp_annotations: {summary: "db has been in postcopy for too long."}
          - exp_labels: {severity: warning, vm: web, phase: precopy}
            exp_annotations: {summary: "web has been in precopy for too long."}

  - interval: 1m
    input_series:
      - {series: 'pageferry_migrations_total{instance="a",role="source",result="failed"}', values: 0x30 1 2 3}
      - {series: 'pageferry_migrations_total{instance="a",role="source",result="completed"}', values: 0+1x33}
    alert_rule_test:
      - {alertname: PageferryMigrationsFailing, eval_time: 32m}
      - alertname: PageferryMigrationsFailing
        eval_time: 33m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, role: source, result: failed}
            exp_annotations: {summary: "Migrations from a keep failing."}

  - interval: 1m
    input_series:
      - {series: 'pageferry_migrations_not_carried_total{instance="a",mover="qemu"}', values: 0x5 1x5}
      - {series: 'pageferry_migrations_not_carried_total{instance="a",mover="none"}', values: 0+1x11}
    alert_rule_test:
      - {alertname: PageferryMovedByQemu, eval_time: 5m}
      - alertname: PageferryMovedByQemu
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, mover: qemu}
            exp_annotations: {summary: "QEMU's own migration was used for a domain of a."}

  - interval: 1m
    input_series:
      - {series: 'pageferry_fault_duration_seconds_bucket{instance="a",page="2MiB",le="0.25"}', values: 0+90x15}
      - {series: 'pageferry_fault_duration_seconds_bucket{instance="a",page="2MiB",le="0.5"}', values: 0+100x15}
      - {series: 'pageferry_fault_duration_seconds_bucket{instance="a",page="2MiB",le="+Inf"}', values: 0+100x15}
      - {series: 'pageferry_fault_duration_seconds_count{instance="a",page="2MiB"}', values: 0+100x15}
      - {series: 'pageferry_fault_duration_seconds_bucket{instance="a",page="1GiB",le="0.25"}', values: 0+0x15}
      - {series: 'pageferry_fault_duration_seconds_bucket{instance="a",page="1GiB",le="0.5"}', values: 0+100x15}
      - {series: 'pageferry_fault_duration_seconds_bucket{instance="a",page="1GiB",le="+Inf"}', values: 0+100x15}
      - {series: 'pageferry_fault_duration_seconds_count{instance="a",page="1GiB"}', values: 0+100x15}
      - {series: 'pageferry_fault_duration_seconds_bucket{instance="few",page="2MiB",le="0.25"}', values: 0+0x15}
      - {series: 'pageferry_fault_duration_seconds_bucket{instance="few",page="2MiB",le="0.5"}', values: 0+1x15}
      - {series: 'pageferry_fault_duration_seconds_bucket{instance="few",page="2MiB",le="+Inf"}', values: 0+1x15}
      - {series: 'pageferry_fault_duration_seconds_count{instance="few",page="2MiB"}', values: 0+1x15}
    alert_rule_test:
      - alertname: PageferryFaultsSlow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, page: 2MiB}
            exp_annotations: {summary: "Faults on 2MiB pages are slow on a."}

  - interval: 1m
    input_series:
      - {series: 'pageferry_blackout_duration_seconds_count{instance="a"}', values: 0 1 2}
      - {series: 'pageferry_blackout_duration_seconds_bucket{instance="a",le="1"}', values: 0 1 1}
      - {series: 'pageferry_blackout_duration_seconds_bucket{instance="a",le="10"}', values: 0 1 2}
    alert_rule_test:
      - {alertname: PageferryBlackoutLong, eval_time: 1m}
      - alertname: PageferryBlackoutLong
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "A VM that left a was paused for over a second."}

  # Both agents restart and end a move between two scrapes. Only a's was long.
  - interval: 1m
    input_series:
      - {series: 'pageferry_blackout_duration_seconds_count{instance="a"}', values: 1 1 1}
      - {series: 'pageferry_blackout_duration_seconds_bucket{instance="a",le="1"}', values: 1 1 0}
      - {series: 'pageferry_blackout_duration_seconds_count{instance="b"}', values: 2 2 1}
      - {series: 'pageferry_blackout_duration_seconds_bucket{instance="b",le="1"}', values: 1 1 1}
    alert_rule_test:
      - alertname: PageferryBlackoutLong
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "A VM that left a was paused for over a second."}

  - interval: 1m
    input_series:
      - {series: 'pageferry_reconnects_total{instance="a",role="source"}', values: 0+28x15}
      - {series: 'pageferry_reconnects_total{instance="cut-once",role="source"}', values: 0 112x14}
    alert_rule_test:
      - alertname: PageferryLinkFlapping
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, role: source}
            exp_annotations: {summary: "Lanes from a keep breaking."}

  - interval: 1m
    input_series:
      - {series: 'pageferry_pages_placed_twice_total{instance="a"}', values: 0 1}
    alert_rule_test:
      - {alertname: PageferryPagePlacedTwice, eval_time: 0m}
      - alertname: PageferryPagePlacedTwice
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "The agent on a mapped a page twice, which is a bug."}

  - interval: 1m
    input_series:
      - {series: 'pageferry_double_runs_total{instance="a"}', values: 0 1 0 0}
      - {series: 'pageferry_migration_runs_twice{instance="a", id="1"}', values: _ 1 1 stale}
    alert_rule_test:
      - {alertname: PageferryVmRunsTwice, eval_time: 0m}
      - alertname: PageferryVmRunsTwice
        eval_time: 1m
        exp_alerts: &runs_twice
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "A VM that stayed on a was also taken over elsewhere."}
      - {alertname: PageferryVmRunsTwice, eval_time: 2m, exp_alerts: *runs_twice}
      - {alertname: PageferryVmRunsTwice, eval_time: 3m}

  - interval: 1m
    input_series:
      - {series: 'pageferry_missed_blocks_total{instance="a"}', values: 0 1}
    alert_rule_test:
      - {alertname: PageferryTrackingMissedWrites, eval_time: 0m}
      - alertname: PageferryTrackingMissedWrites
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: Tracking on a missed writes, so unverified moves may corrupt VMs.

  - interval: 1m
    input_series:
      - {series: 'pageferry_history_write_errors_total{instance="a"}', values: 0 1x70}
    alert_rule_test:
      - {alertname: PageferryHistoryUnwritable, eval_time: 65m}
      - alertname: PageferryHistoryUnwritable
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The agent on a cannot write to its state directory."}

  - interval: 1m
    input_series:
      - {series: 'pageferry_certificate_expiry_timestamp_seconds{instance="a"}', values: 2592090x2}
    alert_rule_test:
      - {alertname: PageferryCertificateExpiring, eval_time: 1m}
      - alertname: PageferryCertificateExpiring
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The certificate of a, or its CA, expires within 30 days."}

  - interval: 1m
    input_series:
      - {series: 'pageferry_revocation_list_expiry_timestamp_seconds{instance="a"}', values: 90x2}
    alert_rule_test:
      - {alertname: PageferryRevocationListExpired, eval_time: 1m}
      - alertname: PageferryRevocationListExpired
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The revocation list of a has expired."}

  - interval: 1m
    input_series:
      - {series: 'pageferry_planner_stopped{cell="east",instance="a"}', values: 1x6}
      - {series: 'pageferry_planner_stopped{cell="east",instance="b"}', values: 0x6}
      - {series: 'pageferry_planner_stopped{cell="west",instance="c"}', values: 1 0x5}
      - {series: 'pageferry_planner_unaccounted_hosts{cell="east"}', values: 0 1 0x4}
      - {series: 'pageferry_planner_unaccounted_hosts{cell="west"}', values: 2x6}
    alert_rule_test:
      - {alertname: PageferryCellStopped, eval_time: 1m}
      - alertname: PageferryCellStopped
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, cell: east}
            exp_annotations:
              summary: "Cell east has stopped until an operator has checked its orders."
      - {alertname: PageferryVmmNotAttached, eval_time: 4m}
      - alertname: PageferryVmmNotAttached
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, cell: west}
            exp_annotations: {summary: "A host of cell west may have a VMM that is not attached."}

  - interval: 1m
    input_series:
      - {series: 'up{job="pageferry-planner",instance="a"}', values: 0x6}
    alert_rule_test:
      - {alertname: PageferryPlannerDown, eval_time: 4m}
      - alertname: PageferryPlannerDown
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, job: pageferry-planner}
            exp_annotations: {summary: "The planner on a cannot be scraped."}

  - interval: 1m
    input_series:
      - {series: 'pageferry_planner_active{cell="east",instance="a"}', values: 0x5}
      - {series: 'pageferry_planner_active{cell="west",instance="b"}', values: 1 0x4}
      - {series: 'pageferry_planner_active{cell="west",instance="c"}', values: 0 0 1x3}
    alert_rule_test:
      - alertname: PageferryCellWithoutPlanner
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, cell: east}
            exp_annotations: {summary: "No planner of cell east is active."}

  - interval: 1m
    input_series:
      - {series: 'pageferry_planner_active{cell="east",instance="a"}', values: 1 stale}
      - {series: 'up{job="pageferry-planner",instance="a"}', values: 1 0x20 stale}
    alert_rule_test:
      - {alertname: PageferryCellWithoutPlanner, eval_time: 30m} # It has been retired.
      - alertname: PageferryCellWithoutPlanner
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, cell: east}
            exp_annotations: {summary: "No planner of cell east is active."}

  - interval: 1m
    input_series:
      - {series: 'pageferry_planner_stuck_vms{cell="east"}', values: 1x20}
      - {series: 'pageferry_planner_stuck_vms{cell="west"}', values: 1x5 0x15}
    alert_rule_test:
      - {alertname: PageferryDrainStuck, eval_time: 5m}
      - alertname: PageferryDrainStuck
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, cell: east}
            exp_annotations: {summary: "A host of cell east has VMs that cannot be moved off it."}

  - interval: 1m
    input_series:
      - {series: 'pageferry_planner_overdue_drains{cell="east"}', values: 0 1}
    alert_rule_test:
      - {alertname: PageferryDrainOverdue, eval_time: 0m}
      - alertname: PageferryDrainOverdue
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning, cell: east}
            exp_annotations: {summary: "A drain in cell east is past its deadline."}

  - interval: 1m
    input_series:
      - {series: 'pageferry_planner_rollout_state{cell="east",state="paused"}', values: 1x6}
      - {series: 'pageferry_planner_rollout_state{cell="west",state="running"}', values: 1x6}
    alert_rule_test:
      - {alertname: PageferryRolloutPaused, eval_time: 4m}
      - alertname: PageferryRolloutPaused
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, cell: east}
            exp_annotations: {summary: "The rollout in cell east is paused."}

  - interval: 1m
    input_series:
      - {series: 'pageferry_planner_rollout_state{cell="east",state="running"}', values: 1x130}
      - {series: 'pageferry_planner_unpatched_hosts{cell="east"}', values: 3x130}
      - {series: 'pageferry_planner_rollout_state{cell="west",state="running"}', values: 1x130}
      - {series: 'pageferry_planner_unpatched_hosts{cell="west"}', values: 3x60 2x70}
      - {series: 'pageferry_planner_rollout_state{cell="south",state="aborted"}', values: 1x130}
      - {series: 'pageferry_planner_unpatched_hosts{cell="south"}', values: 3x130}
    alert_rule_test:
      - {alertname: PageferryRolloutStuck, eval_time: 115m}
      - alertname: PageferryRolloutStuck
        eval_time: 121m
        exp_alerts:
          - exp_labels: {severity: warning, cell: east}
            exp_annotations: {summary: "The rollout in cell east has patched no host for two hours."}
