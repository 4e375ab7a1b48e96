# Alert rules for Prometheus. They expect one job, named coppice, for one cluster.
groups:
  - name: coppice
    rules:
      - alert: CoppiceNoCommitter
        expr: max(max_over_time(coppice_committing[30s])) == 0 or absent(coppice_committing)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No server is committing, so every write is refused.
          description: Run 'coppice status'. It tells a lost quorum from a lost store.
      - alert: CoppiceBucketFull
        expr: max(coppice_store_full) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The bucket is full, so only deletes are taken.
          description: See "A full bucket" in docs/operate/troubleshooting.md.
      - alert: CoppiceStoreFailing
        expr: coppice_store_failing_seconds > 15
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The store fails every request of {{ $labels.instance }}.
          description: Check the store, the server's credentials and the network. The server's log has the error.
      - alert: CoppiceCheckpointsBehind
        expr: max(coppice_checkpoint_overdue_seconds) > 30
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No checkpoint has been stored for {{ $value | humanizeDuration }}. Writes will be slowed, and then refused.
          description: Run 'coppice status' for the last failure, and see "Checkpoints fall behind" in docs/operate/troubleshooting.md.
      - alert: CoppiceCheckpointsFailing
        expr: sum(increase(coppice_checkpoints_failed_total[1h])) >= 5
        labels: {severity: warn}
        annotations:
          summary: Checkpoints have failed five times or more in an hour.
          description: The committer's log has the error.
      - alert: CoppiceTailFilling
        expr: coppice_tail_fill > 0.75
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The tail of {{ $labels.instance }} is {{ $value | humanizePercentage }} full. On the committer, that slows writes.
          description: See "Checkpoints fall behind" in docs/operate/troubleshooting.md.
      - alert: CoppiceDamage
        expr: coppice_damaged_blocks > 0
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} has read damaged blocks from the store."
          description: Run 'coppice status' and 'coppice fsck', and see "A damaged block" in docs/operate/troubleshooting.md.
      - alert: CoppiceServerDown
        expr: up{job="coppice"} == 0 or coppice_ready == 0
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} is not serving."
          description: Start it again, or see "Replacing a node" in docs/operate/routine.md.
      - alert: CoppiceQuorumAtRisk
        expr: max(coppice_register_voters) < max(coppice_register_members)
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: Only {{ $value }} members of the register vote.
          description: Stop no other member until 'coppice status' shows that they all do.
      - alert: CoppiceServerLagging
        expr: deriv(coppice_version[2m]) == 0 and coppice_ready == 1 and coppice_version < scalar(max(coppice_version offset 2m))
        for: 1m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} has stopped following the commits."
          description: Check its way to the committer and to the store.
      - alert: CoppiceCommitterFlapping
        expr: sum(increase(coppice_epochs_total[15m])) > 10
        labels: {severity: warn}
        annotations:
          summary: The committer has changed more than ten times in 15 minutes.
          description: Look for a member that is starved of processor time, has a slow disk, or cannot reach the store.
      - alert: CoppiceSlow
        expr: histogram_quantile(0.99, sum by (le, kind) (rate(coppice_request_duration_seconds_bucket[5m]))) > 0.25
        for: 15m
        labels: {severity: warn}
        annotations:
          summary: The slowest 1% of {{ $labels.kind }}s take over 250 ms.
          description: If coppice_store_put_seconds has risen, it is the store. If coppice_block_reads_total has, raise --cache.
      - alert: CoppiceShedding
        expr: sum(rate(coppice_writes_shed_total[5m])) > 0
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: The committer refuses writes as overloaded.
          description: See "Sizing" in docs/operate/setup.md.
      - alert: CoppiceStoreDenies
        expr: coppice_store_denied == 1
        for: 1m
        labels: {severity: warn}
        annotations:
          summary: The store denies {{ $labels.instance }}, which therefore takes no clients.
          description: Run 'coppice status', which names the setting to check.
      - alert: CoppiceClockWrong
        expr: abs(coppice_clock_ahead_seconds) > 30
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: The clock of {{ $labels.instance }} is wrong.
          description: One wrong clock is outvoted. Set it before a second one goes wrong.
      - alert: CoppiceStoreErrors
        expr: sum(rate(coppice_store_errors_total[5m])) / sum(rate(coppice_store_requests_total[5m])) > 0.05
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests to the store fail."
          description: Retries hide this for now. The store may be throttling.
      - alert: CoppiceCollectionFailing
        expr: sum(increase(coppice_collections_failed_total[6h])) >= 3 and sum(increase(coppice_collections_total[6h])) == 0
        labels: {severity: warn}
        annotations:
          summary: Collections fail, so the bucket only grows.
          description: Run 'coppice gc' to see the error, and then 'coppice fsck'.
      - alert: CoppiceMiscounted
        expr: max(coppice_gc_miscounted) == 1
        labels: {severity: page}
        annotations:
          summary: The collector's reference counts are wrong, so it deletes nothing.
          description: Run 'coppice fsck', and then 'coppice gc --recount'. Please report this as a bug.
      - alert: CoppiceGarbageWaiting
        expr: max(coppice_gc_garbage_waiting_seconds) > 86400
        labels: {severity: warn}
        annotations:
          summary: For a day, every collection has left garbage to the next.
          description: That is normal after a huge delete. If the bucket keeps growing, raise the servers' --gc-rate.
      - alert: CoppiceBackupOld
        expr: min(coppice_backup_age_seconds > 0) > 2 * 86400
        labels: {severity: warn}
        annotations:
          summary: The newest complete backup is over two days old.
          description: Run 'coppice backup' to see why. A backup of a damaged tree does not count.
      - alert: CoppiceBackupFollowerBehind
        # It ends after two days, since the follower may have been stopped on purpose. CoppiceBackupOld takes over.
        expr: min(coppice_backup_follower_age_seconds > 0) > 900 < 2 * 86400
        labels: {severity: warn}
        annotations:
          summary: The followed backup is over 15 minutes behind the tree.
          description: Check that 'coppice backup --follow' is running, and read what it prints.
      - alert: CoppiceUpkeepLate
        expr: max by (task) (coppice_upkeep_late_seconds) > 0
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: The routine task "{{ $labels.task }}" has fallen behind or is blocked, so the bucket grows.
          description: See "Routine work" in docs/operate/routine.md.
      - alert: CoppiceUpkeepFailing
        expr: max by (task) (coppice_upkeep_failing) == 1
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: The routine task "{{ $labels.task }}" keeps failing.
          description: Run 'coppice status' to see the error, and then 'coppice fsck'.
      - alert: CoppiceCollectionOff
        expr: max(coppice_collection_off) == 1
        for: 24h
        labels: {severity: warn}
        annotations:
          summary: Collection has been off for a day.
          description: Once 'coppice fsck' is clean, run 'coppice gc --resume'.
      - alert: CoppiceTokenExpiring
        expr: max(coppice_expiring_tokens) > 0
        for: 1h
        labels: {severity: warn}
        annotations:
          summary: A token that is in use will soon expire, and its clients will then be refused.
          description: Run 'coppice status' to see which, and then 'coppice token renew'.
      - alert: CoppiceStoreRefusesRequests
        expr: max(coppice_store_refuses) == 1
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: The store refuses some kind of request, so large files or collection do not work.
          description: Run 'coppice status' to see which, and the store's reason.
