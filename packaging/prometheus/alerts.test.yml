# For `promtool test rules`. wire/server/checks/run.sh also has the rules fire on a real cluster.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a controller that is cut off alone raises no alarm about the ledger
    interval: 1m
    input_series:
      - {series: 'stillpoint_ledger_last_answer_age_seconds{instance="a"}', values: 0+60x20}
      - {series: 'stillpoint_ledger_last_answer_age_seconds{instance="b"}', values: 0x20}
      - {series: 'stillpoint_ledger_members{instance="a"}', values: 3x20}
      - {series: 'stillpoint_ledger_members_serving{instance="a"}', values: 0x20}
      - {series: 'stillpoint_ledger_members_serving{instance="b"}', values: 3x20}
      - {series: 'stillpoint_controllers_aside{instance="b"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="StillpointControllerSlow"}', value: 1}]
  - name: a drain that is blocked briefly is no alarm, and a rollout that stays halted is
    interval: 1m
    input_series:
      - {series: stillpoint_ledger_last_answer_age_seconds, values: 0x20}
      - {series: stillpoint_drains_blocked, values: 0x11 1x8}
      - {series: stillpoint_rollouts_stuck, values: 1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="StillpointRolloutStuck"}', value: 1}]
  - name: a ledger that answers and takes no writes is down
    interval: 1m
    input_series:
      - {series: stillpoint_ledger_last_answer_age_seconds, values: 0x5}
      - {series: stillpoint_ledger_refusing_writes_seconds, values: 0+60x5}
      - {series: stillpoint_ledger_alarm, values: 1x5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="StillpointLedgerAlarm"}', value: 1}
          - {labels: '{alertname="StillpointLedgerDown"}', value: 1}
  - name: silence is an alarm
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="StillpointNoController"}', value: 1}]
  - name: a host that dies with its guests is an alarm
    interval: 1m
    input_series:
      - {series: stillpoint_ledger_last_answer_age_seconds, values: 0x5}
      - {series: stillpoint_hosts_silent, values: 0 1x4}
      - {series: stillpoint_hosts_missing, values: 0 1x4}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="StillpointHostSilent"}', value: 1}]
  - name: a broken switch is an alarm
    interval: 1m
    input_series:
      - {series: stillpoint_ledger_last_answer_age_seconds, values: 0x8}
      - {series: stillpoint_switches_broken, values: 0 1x7}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="StillpointSwitchBroken"}', value: 1}]
  - name: a lost write is an alarm at once
    interval: 1m
    input_series:
      - {series: stillpoint_ledger_last_answer_age_seconds, values: 0x8}
      - {series: 'stillpoint_memory_comparisons_total{result="differed"}', values: 0x5 1x2}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="StillpointMemoryDiffered"}', value: 1}]
  - name: a rollout's reboots are no alarm, and a host that stays away is
    interval: 1m
    input_series:
      - {series: stillpoint_ledger_last_answer_age_seconds, values: 0x160}
      - {series: stillpoint_hosts_silent, values: 1x20 2x20 1x20 2x20 1x80}
      - {series: stillpoint_hosts_missing, values: 0x160}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 90m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 150m
        exp_samples: [{labels: '{alertname="StillpointHostNotBack"}', value: 1}]
  - name: a restart that waits is an alarm, and so is a host that could make one wait
    interval: 1m
    input_series:
      - {series: stillpoint_ledger_last_answer_age_seconds, values: 0x20}
      - {series: stillpoint_restarts_waiting, values: 0x14 1x5}
      - {series: stillpoint_hosts_unaccounted, values: 1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="StillpointHostUnaccounted"}', value: 1}
          - {labels: '{alertname="StillpointRestartWaits"}', value: 1}
