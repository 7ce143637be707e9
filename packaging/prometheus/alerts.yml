# Alert rules for Prometheus. They expect the jobs to be named pageferry-agent and pageferry-planner.
# docs/runbook.md has an entry under each alert's name, and docs/metrics.md lists the metrics.
groups:
  - name: pageferry-agent
    rules:
      - alert: PageferryAgentDown
        expr: up{job="pageferry-agent"} == 0
        for: 10m # Longer than a reboot.
        labels: {severity: warning}
        annotations:
          summary: The agent on {{ $labels.instance }} cannot be scraped.

      - alert: PageferryAgentRestarting
        expr: changes(process_start_time_seconds{job="pageferry-agent"}[15m]) >= 3
        labels: {severity: warning}
        annotations:
          summary: The agent on {{ $labels.instance }} keeps restarting.

      - alert: PageferryVmLost
        expr: time() - pageferry_last_migration_timestamp_seconds{result="lost"} < 3600
        labels: {severity: critical}
        annotations:
          summary: A VM was lost on its way to or from {{ $labels.instance }}.

      - alert: PageferryVmMayBeLost
        expr: time() - pageferry_last_migration_timestamp_seconds{result="unknown"} < 3600
        labels: {severity: warning}
        annotations:
          summary: The agent on {{ $labels.instance }} does not know what became of a VM that was moving.

      - alert: PageferryVmStalled
        expr: pageferry_migration_longest_wait_seconds > 10
        labels: {severity: critical}
        annotations:
          summary: A vCPU of {{ $labels.vm }} has waited over 10 s for memory from {{ $labels.peer }}.

      - alert: PageferryMigrationStuck
        expr: pageferry_migration_waiting{phase=~"handover|postcopy"} == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.vm }} is stuck in {{ $labels.phase }}, and may be frozen."

      # A migration that waits in precopy fails within seconds. This is one whose VMM has not come
      # back to a restarted agent, which then knows only how it began.
      - alert: PageferryMigrationOrphaned
        expr: pageferry_migration_waiting{phase=~"unspecified|prepare|precopy"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The migration of {{ $labels.vm }} has lost touch with its VMM or its peer.

      - alert: PageferryMigrationSlow
        expr: >
          pageferry_migration_phase_seconds{phase=~"prepare|precopy"} > 3600
          or pageferry_migration_phase_seconds{phase="postcopy"} > 900
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.vm }} has been in {{ $labels.phase }} for too long."

      - alert: PageferryMigrationsFailing
        expr: increase(pageferry_migrations_total{role="source", result="failed"}[30m]) > 2.5
        labels: {severity: warning}
        annotations:
          summary: Migrations from {{ $labels.instance }} keep failing.

      - alert: PageferryMovedByQemu
        expr: increase(pageferry_migrations_not_carried_total{mover="qemu"}[30m]) > 0
        labels: {severity: warning}
        annotations:
          summary: QEMU's own migration was used for a domain of {{ $labels.instance }}.

      # Storms of faults take wire time, so this is far above the 5 ms of a lone fault. A 1 GiB page
      # takes 344 ms at 25 Gbit. Scale both limits for a slower link.
      - alert: PageferryFaultsSlow
        expr: >
          (
            histogram_quantile(0.99, rate(pageferry_fault_duration_seconds_bucket{page!="1GiB"}[15m])) > 0.25
            or histogram_quantile(0.99, rate(pageferry_fault_duration_seconds_bucket{page="1GiB"}[15m])) > 5
          )
          and increase(pageferry_fault_duration_seconds_count[15m]) >= 100
        labels: {severity: warning}
        annotations:
          summary: Faults on {{ $labels.page }} pages are slow on {{ $labels.instance }}.

      # The difference comes first, since a restart may show as a reset of only one of the two.
      - alert: PageferryBlackoutLong
        expr: >
          increase((
            pageferry_blackout_duration_seconds_count
            - ignoring (le) pageferry_blackout_duration_seconds_bucket{le=~"1(\\.0)?"}
          )[15m:5s]) > 0
        labels: {severity: warning}
        annotations:
          summary: A VM that left {{ $labels.instance }} was paused for over a second.

      # One cut of both channels reconnects 16 lanes for each migration.
      - alert: PageferryLinkFlapping
        expr: increase(pageferry_reconnects_total{role="source"}[15m]) > 300
        labels: {severity: warning}
        annotations:
          summary: Lanes from {{ $labels.instance }} keep breaking.

      - alert: PageferryPagePlacedTwice
        expr: pageferry_pages_placed_twice_total > 0
        labels: {severity: critical}
        annotations:
          summary: The agent on {{ $labels.instance }} mapped a page twice, which is a bug.

      - alert: PageferryVmRunsTwice
        expr: >
          pageferry_double_runs_total > 0
          or max without (id, vm, peer, role) (pageferry_migration_runs_twice)
        labels: {severity: critical}
        annotations:
          summary: A VM that stayed on {{ $labels.instance }} was also taken over elsewhere.

      - alert: PageferryTrackingMissedWrites
        expr: pageferry_missed_blocks_total > 0
        labels: {severity: critical}
        annotations:
          summary: Tracking on {{ $labels.instance }} missed writes, so unverified moves may corrupt VMs.

      - alert: PageferryHistoryUnwritable
        expr: increase(pageferry_history_write_errors_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: The agent on {{ $labels.instance }} cannot write to its state directory.

      - alert: PageferryCertificateExpiring
        expr: pageferry_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate of {{ $labels.instance }}, or its CA, expires within 30 days.

      - alert: PageferryRevocationListExpired
        expr: pageferry_revocation_list_expiry_timestamp_seconds < time()
        labels: {severity: warning}
        annotations:
          summary: The revocation list of {{ $labels.instance }} has expired.

  - name: pageferry-planner
    rules:
      - alert: PageferryPlannerDown
        expr: up{job="pageferry-planner"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The planner on {{ $labels.instance }} cannot be scraped.

      # A planner that is down has no series, so its cell is taken from those that it had.
      - alert: PageferryCellWithoutPlanner
        expr: >
          (
            sum by (cell) (pageferry_planner_active)
            or 0 * max by (cell) (last_over_time(pageferry_planner_active[7d]))
              and on () up{job="pageferry-planner"} == 0
          ) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: No planner of cell {{ $labels.cell }} is active.

      - alert: PageferryCellStopped
        expr: max by (cell) (pageferry_planner_stopped) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Cell {{ $labels.cell }} has stopped until an operator has checked its orders.

      - alert: PageferryVmmNotAttached
        expr: max by (cell) (pageferry_planner_unaccounted_hosts) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A host of cell {{ $labels.cell }} may have a VMM that is not attached.

      - alert: PageferryDrainStuck
        expr: max by (cell) (pageferry_planner_stuck_vms) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A host of cell {{ $labels.cell }} has VMs that cannot be moved off it.

      - alert: PageferryDrainOverdue
        expr: max by (cell) (pageferry_planner_overdue_drains) > 0
        labels: {severity: warning}
        annotations:
          summary: A drain in cell {{ $labels.cell }} is past its deadline.

      - alert: PageferryRolloutPaused
        expr: max by (cell) (pageferry_planner_rollout_state{state="paused"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The rollout in cell {{ $labels.cell }} is paused.

      - alert: PageferryRolloutStuck
        expr: >
          max by (cell) (pageferry_planner_rollout_state{state="running"}) == 1
          and max by (cell) (pageferry_planner_unpatched_hosts)
            == max by (cell) (pageferry_planner_unpatched_hosts offset 30m)
        for: 90m
        labels: {severity: warning}
        annotations:
          summary: The rollout in cell {{ $labels.cell }} has patched no host for two hours.
