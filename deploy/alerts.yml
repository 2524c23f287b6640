# Prometheus rules for one cluster, whose nodes are scraped as the job "flotilla", and whose bridge's attesters as
# the job "flotilla-attester".
groups:
  - name: flotilla
    rules:
      - alert: FlotillaNodeDown
        expr: up{job=~"flotilla|flotilla-attester"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      - alert: FlotillaNodeNotReady
        expr: flotilla_node_ready == 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is not ready. On a new chain node, see flotilla_chain_genesis_progress."}
      - alert: FlotillaNodeKeepsRestarting
        expr: changes(flotilla_node_start_time_seconds[30m]) > 2
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps restarting. Its log says why before each exit."}
      - alert: FlotillaNodePauses
        expr: increase(flotilla_node_pause_seconds_sum[5m]) > 3
        labels: {severity: warning}
        annotations: {summary: "The process on {{ $labels.instance }} keeps standing still. Look at the machine or its host."}
      - alert: FlotillaNoBuilder
        expr: (sum(flotilla_builder_active) or vector(0)) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No builder is active."}
      - alert: FlotillaNoGateway
        expr: (sum(flotilla_node_ready and on (instance) flotilla_node_info{role="gateway"}) or vector(0)) == 0
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "No gateway is ready, so every send fails. `flotilla status` names the cause."}
      - alert: FlotillaSendsFail
        expr: sum(irate(flotilla_gateway_overloaded_total{reason=~"no_builder|halted|log_full|shard_unavailable|redo_stalled|forwarding|gateway_behind|execution|verification"}[1m])) > 0 unless sum(irate(flotilla_builder_transactions_total[1m])) > 0
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "Sends are refused, and none executes. See flotilla_gateway_overloaded_total."}
      - alert: FlotillaNoLogLeader
        expr: (sum(flotilla_log_leading) or vector(0)) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "The log has no leader."}
      - alert: FlotillaFinalityStalled
        expr: max(changes(flotilla_log_final_slot[2m])) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No slot has become final for two minutes. `flotilla status` names the cause."}
      - alert: FlotillaVerifiersBehind
        expr: max(flotilla_verifier_unverified_slots) > 2
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Verification is over two slots behind."}
      - alert: FlotillaRecordRejected
        expr: increase(flotilla_verifier_rejections_total[15m]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} found a record invalid."}
      - alert: FlotillaBadWitness
        expr: increase(flotilla_verifier_bad_witnesses_total[15m]) > 0
        labels: {severity: warning}
        annotations: {summary: "A chain node gave {{ $labels.instance }} a wrong witness. That verifier's log names it."}
      - alert: FlotillaEngineFault
        expr: flotilla_builder_engine_faults_total > 0
        labels: {severity: warning}
        annotations: {summary: "The engine of {{ $labels.instance }} gave a wrong result, and is slower until it restarts."}
      - alert: FlotillaBuilderKeepsChanging
        expr: sum(increase(flotilla_builder_takeovers_total[15m])) > 3
        labels: {severity: warning}
        annotations: {summary: "Builders keep taking over from each other."}
      - alert: FlotillaOverloaded
        expr: sum(rate(flotilla_gateway_errors_total{code="-32005"}[5m])) - sum(rate(flotilla_gateway_overloaded_total{reason="quota"}[5m])) - sum(rate(flotilla_gateway_overloaded_total{reason="paused"}[5m])) > 1 or max(flotilla_gateway_limited_windows) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A contract or the network is overloaded. See flotilla_gateway_overloaded_total."}
      - alert: FlotillaPaused
        expr: sum(rate(flotilla_gateway_overloaded_total{reason="paused"}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Sends are refused because the network is paused. Run flotilla resume."}
      - alert: FlotillaArchiveFailing
        # Log nodes take turns to archive, so no one of them fails all the time.
        expr: sum(increase(flotilla_log_archive_failures_total[5m])) > 0 or increase(flotilla_chain_archive_failures_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: '{{ or $labels.instance "The log" }} cannot use an archive, so disks are filling. See `flotilla status`.'}
      - alert: FlotillaArchiveLacksRecords
        expr: flotilla_log_archive_unmended_records > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "An archive lacks records that {{ $labels.instance }} cannot write again. Its log names the slots."}
      - alert: FlotillaArchiveLacksImports
        expr: flotilla_log_archive_unmended_imports > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "An archive lacks imported state that {{ $labels.instance }} cannot write. Its log names the objects."}
      - alert: FlotillaNeededRecordsGone
        # A shard that notices takes a new snapshot within 256 slots, and voters look every ten minutes.
        expr: max(flotilla_log_archive_needed_records_gone) > 0
        for: 30m
        labels: {severity: critical}
        annotations: {summary: "A record that a restore or a bucket of exports needs is in no archive. The voters' logs name it. Put it back."}
      - alert: FlotillaArchiveMended
        expr: increase(flotilla_log_archive_mended_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "An archive lost or damaged objects, which were written again. Unless it is new, check its disk."}
      - alert: FlotillaChainFileUnreadable
        expr: increase(flotilla_chain_file_read_failures_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot read some old witnesses or blocks, and goes on without them. Check its disk."}
      - alert: FlotillaDiskFilling
        expr: flotilla_node_disk_free_bytes / flotilla_node_disk_size_bytes < 0.15
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The {{ $labels.disk }} disk of {{ $labels.instance }} is over 85% full."}
      - alert: FlotillaDiskFull
        expr: flotilla_node_disk_free_bytes < 2 * 2^30
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The {{ $labels.disk }} disk of {{ $labels.instance }} has under 2 GiB free."}
      - alert: FlotillaRevokedKeyInUse
        expr: increase(flotilla_net_revoked_calls_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Someone keeps calling {{ $labels.instance }} with a revoked key."}
      - alert: FlotillaUpgradeUnfinished
        expr: count(count by (version) (flotilla_node_info)) > 1 or min(flotilla_node_newest_rules) < max(flotilla_node_newest_rules)
        for: 1d
        labels: {severity: warning}
        annotations: {summary: "Nodes have differed in their version or rules for a day."}
  - name: flotilla-bridge
    rules:
      - alert: FlotillaCheckpointOverdue
        expr: max(flotilla_bridge_checkpoint_age_seconds - flotilla_bridge_checkpoint_delay_seconds) > 3 * 3600
        labels: {severity: critical}
        annotations: {summary: "A checkpoint is {{ $value | humanizeDuration }} overdue. The network is about to refuse payments, or does. The relayer's log names the cause."}
      - alert: FlotillaMessageUnserved
        expr: max(flotilla_bridge_unserved_seconds - 2 * flotilla_bridge_checkpoint_delay_seconds) > 3 * 3600
        labels: {severity: critical}
        annotations: {summary: "A deposit or exit is {{ $value | humanizeDuration }} overdue. Seven days after it was posted, the portal freezes for good. The logs of the relayer and attesters name the cause."}
      - alert: FlotillaCurfew
        expr: max(flotilla_builder_curfew) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "A builder refuses payments, because the bridge's checkpoints are late or far behind, or it cannot read them."}
      - alert: FlotillaRotationAnnounced
        expr: max(flotilla_bridge_rotation_time_seconds) > 0
        labels: {severity: warning}
        annotations: {summary: "The portal's attesters or trustee change at {{ $value | humanizeTimestamp }}."}
      - alert: FlotillaAttesterUnfunded
        expr: flotilla_bridge_attester_balance_wei < 1e17 and flotilla_bridge_unwatched_seconds <= 300
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has under 0.1 ETH, so its vetoes may depend on a relayer."}
      - alert: FlotillaFalseCheckpoint
        expr: flotilla_bridge_differing_checkpoint > 0
        labels: {severity: critical}
        annotations: {summary: "Checkpoint {{ $value }} differs from the history of {{ $labels.instance }}. Unless two attesters have dropped it, the owner must pause the portal within its delay."}
      - alert: FlotillaUnknownCheckpoint
        expr: flotilla_bridge_unknown_checkpoint > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Checkpoint {{ $value }} is of a slot that {{ $labels.instance }} lacks. Unless that attester is behind, the owner must pause the portal within its delay."}
      - alert: FlotillaAttestersBehind
        expr: min(flotilla_bridge_slot_age_seconds) > 60
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No attester has a recent slot. If finality goes on, start a publisher before chain nodes drop the witnesses."}
      - alert: FlotillaAttesterBlind
        expr: flotilla_bridge_unwatched_seconds > 300
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot compare the portal with its history. Its log names the cause."}
      - alert: FlotillaPortalUnwatched
        expr: count(up{job="flotilla-attester"}) unless count(flotilla_bridge_unwatched_seconds <= 300)
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "No attester watches the portal, so nothing would report a false or overdue checkpoint."}
