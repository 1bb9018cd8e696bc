# Alert rules for a Prometheus job named "stillpoint". docs/monitoring.md says what to do about each.
groups:
  - name: stillpoint
    rules:
      - alert: StillpointLedgerDown
        expr: >-
          min(stillpoint_ledger_last_answer_age_seconds) > 15
          or min(stillpoint_ledger_refusing_writes_seconds) > 15
        labels: {severity: critical}
        annotations:
          summary: The ledger is silent or takes no writes. Guests run on, but none can be made or moved.
      - alert: StillpointLedgerAlarm
        expr: max(stillpoint_ledger_alarm) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: An etcd member is out of space or corrupt.
      - alert: StillpointNoController
        # A controller that has never read the ledger has none of the fleet's gauges.
        expr: absent(stillpoint_ledger_last_answer_age_seconds)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No controller that has read the ledger can be scraped.
      - alert: StillpointLedgerMemberDown
        expr: max(stillpoint_ledger_members) > max(stillpoint_ledger_members_serving)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: An etcd member does not serve.
      - alert: StillpointControllerSlow
        expr: max(stillpoint_controllers_aside) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A controller is slow or cut off, and has left its work to the others.
      - alert: StillpointHostSilent
        expr: max(stillpoint_hosts_missing) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A host that was not drained is silent. Its guests may be down.
      - alert: StillpointMemoryDiffered
        expr: sum(increase(stillpoint_memory_comparisons_total{result="differed"}[1h])) > 0
        labels: {severity: critical}
        annotations:
          summary: A VM has lost writes in a move. It is held until you decide.
      - alert: StillpointSwitchBroken
        expr: max(stillpoint_switches_broken) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A host's power switch fails. If that host dies, its guests stay down.
      - alert: StillpointRestartWaits
        expr: max(stillpoint_restarts_waiting) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: A guest that should restart by itself stays down. The event restart_waits says why.
      - alert: StillpointHostUnaccounted
        expr: max(stillpoint_hosts_unaccounted) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A host has not answered since the ledger's last election. It can hold up restarts.
      - alert: StillpointHostFenced
        expr: max(stillpoint_hosts_fenced) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: A host has been off for an hour. Repair it, or retire it.
      - alert: StillpointHostNotBack
        # In a rollout some host is always rebooting, but their number changes.
        expr: >-
          max(stillpoint_hosts_silent) > (max(stillpoint_hosts_missing) or vector(0))
          and max(changes(stillpoint_hosts_silent[30m])) == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: A drained host has been silent for an hour.
      - alert: StillpointGuestLost
        expr: max(stillpoint_guests_lost) > 0
        labels: {severity: critical}
        annotations:
          summary: A guest's process is gone.
      - alert: StillpointDrainBlocked
        expr: max(stillpoint_drains_blocked) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A drain can move none of the guests that remain.
      - alert: StillpointRolloutStuck
        expr: max(stillpoint_rollouts_stuck) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A rollout is blocked or halted.
      - alert: StillpointHoldForgotten
        expr: max(stillpoint_oldest_hold_age_seconds) > 3600
        labels: {severity: warning}
        annotations:
          summary: A guest has been paused for over an hour.
      - alert: StillpointLittleRoom
        expr: max(stillpoint_free_bytes) < max(stillpoint_fullest_host_bytes)
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The fleet has no room to empty its fullest host.
