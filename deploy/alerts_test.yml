# promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a failover wakes nobody, and a lost quorum does
    interval: 15s
    input_series:
      - {series: 'coppice_committing{instance="a"}', values: 1x8 0x40}
      - {series: 'coppice_committing{instance="b"}', values: 0x9 1x10 0x28}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[5m])
        eval_time: 5m
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{alertname="CoppiceNoCommitter"}', value: 1}]
  - name: a slow checkpoint wakes nobody, and one that is never stored does
    interval: 15s
    input_series:
      - {series: 'coppice_committing{instance="a"}', values: 1x40}
      - {series: 'coppice_checkpoint_overdue_seconds{instance="a"}', values: 0 10 25 40 0x16 0+15x20}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[5m])
        eval_time: 5m
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{alertname="CoppiceCheckpointsBehind"}', value: 1}]
  - name: a routine task that stays late or keeps failing is reported, and one that catches up is not
    interval: 1m
    input_series:
      - {series: 'coppice_committing{instance="a"}', values: 1x10}
      - {series: 'coppice_upkeep_late_seconds{instance="a",task="expiry"}', values: 0+60x10}
      - {series: 'coppice_upkeep_late_seconds{instance="a",task="collection"}', values: 0x6 30 0x3}
      - {series: 'coppice_upkeep_failing{instance="b",task="names"}', values: 1x10}
    promql_expr_test:
      - expr: count by (alertname, task) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="CoppiceUpkeepLate", task="expiry"}', value: 1}
          - {labels: '{alertname="CoppiceUpkeepFailing", task="names"}', value: 1}
  - name: one server that knows of wrong counts, or of a day's backlog of garbage, is enough
    interval: 1m
    input_series:
      - {series: 'coppice_committing{instance="a"}', values: 1x10}
      - {series: 'coppice_gc_miscounted{instance="a"}', values: 0x10}
      - {series: 'coppice_gc_miscounted{instance="b"}', values: 1x10}
      - {series: 'coppice_gc_garbage_waiting_seconds{instance="a"}', values: 86000+60x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="CoppiceMiscounted"}', value: 1}
          - {labels: '{alertname="CoppiceGarbageWaiting"}', value: 1}
  - name: a follower that has stopped is behind for two days, and then its backup is old
    interval: 1m
    input_series:
      - {series: 'coppice_committing{instance="a"}', values: 1x10}
      - {series: 'coppice_backup_age_seconds{instance="a"}', values: 172500+60x10}
      - {series: 'coppice_backup_follower_age_seconds{instance="a"}', values: 172500+60x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="CoppiceBackupFollowerBehind"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="CoppiceBackupOld"}', value: 1}
  - name: a server that is stuck lags, and one that was scraped earlier does not
    interval: 15s
    input_series:
      - {series: 'coppice_committing{instance="a"}', values: 1x40}
      - {series: 'coppice_version{instance="a"}', values: 900+1000x40}
      - {series: 'coppice_version{instance="b"}', values: 0+1000x40}
      - {series: 'coppice_version{instance="c"}', values: 500x40}
      - {series: 'coppice_ready{instance="b"}', values: 1x40}
      - {series: 'coppice_ready{instance="c"}', values: 1x40}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{alertname="CoppiceServerLagging", instance="c"}', value: 1}]
  - name: a token that is near its end is reported
    interval: 1m
    input_series:
      - {series: 'coppice_committing{instance="a"}', values: 1x70}
      - {series: 'coppice_expiring_tokens{instance="a"}', values: 1x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples: [{labels: '{alertname="CoppiceTokenExpiring"}', value: 1}]
