# promtool test rules tests/alerts.yml
rule_files: [../deploy/alerts.yml]
evaluation_interval: 15s
tests:
  - name: a healthy cluster is quiet, and then finality stops at a rejected record
    interval: 1m
    input_series:
      - {series: 'flotilla_builder_active{instance="b0"}', values: 1x20}
      - {series: 'flotilla_builder_active{instance="b1"}', values: 0x20}
      - {series: 'flotilla_node_info{instance="g0", role="gateway"}', values: 1x20}
      - {series: 'flotilla_node_ready{instance="g0"}', values: 1x20}
      - {series: 'flotilla_log_leading{instance="l0"}', values: 1x20}
      - {series: 'flotilla_log_final_slot{instance="l0"}', values: 0+24x10 240x9}
      - {series: 'flotilla_verifier_rejections_total{instance="v0"}', values: 0x10 1x9}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 10m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="FlotillaFinalityStalled"}', value: 1}
          - {labels: '{alertname="FlotillaRecordRejected"}', value: 1}
  - name: a chain node fails one read of an old file
    interval: 1m
    input_series:
      - {series: 'flotilla_chain_file_read_failures_total{instance="c0"}', values: 0x5 1x14}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="FlotillaChainFileUnreadable"}', eval_time: 5m, exp_samples: []}
      - expr: count by (instance) (ALERTS{alertstate="firing", alertname="FlotillaChainFileUnreadable"})
        eval_time: 19m
        exp_samples: [{labels: '{instance="c0"}', value: 1}]
  - name: five log nodes fail to archive in turn, for two minutes each
    interval: 1m
    input_series:
      - {series: 'flotilla_log_archive_failures_total{instance="l0"}', values: 0 60 120x8 180 240x8}
      - {series: 'flotilla_log_archive_failures_total{instance="l1"}', values: 0x2 60 120x8 180 240x8}
      - {series: 'flotilla_log_archive_failures_total{instance="l2"}', values: 0x4 60 120x8 180 240x8}
      - {series: 'flotilla_log_archive_failures_total{instance="l3"}', values: 0x6 60 120x8 180 240x8}
      - {series: 'flotilla_log_archive_failures_total{instance="l4"}', values: 0x8 60 120x8 180 240x8}
    alert_rule_test:
      - {alertname: FlotillaArchiveFailing, eval_time: 9m, exp_alerts: []}
      - alertname: FlotillaArchiveFailing
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The log cannot use an archive, so disks are filling. See `flotilla status`."}
  - name: one node is restarted twice, and another restarts between scrapes again and again
    interval: 1m
    input_series:
      - {series: 'flotilla_node_start_time_seconds{instance="c0"}', values: 0 50 50 170x9}
      - {series: 'flotilla_node_start_time_seconds{instance="c1"}', values: 0+60x12}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing", alertname="FlotillaNodeKeepsRestarting"})
        eval_time: 5m
        exp_samples: [{labels: '{instance="c1"}', value: 1}]
  - name: builders and voters that give no series at all
    interval: 1m
    input_series:
      - {series: 'up{job="flotilla", instance="b0"}', values: 0x5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="FlotillaNoBuilder"}', value: 1}
          - {labels: '{alertname="FlotillaNoGateway"}', value: 1}
          - {labels: '{alertname="FlotillaNoLogLeader"}', value: 1}
          - {labels: '{alertname="FlotillaNodeDown"}', value: 1}
  - name: quotas and a pause are not overload
    interval: 1m
    input_series:
      - {series: 'flotilla_gateway_overloaded_total{reason="quota"}', values: 0+600x40}
      - {series: 'flotilla_gateway_overloaded_total{reason="paused"}', values: 0+600x20 12000x20}
      - {series: 'flotilla_gateway_errors_total{code="-32005"}', values: 0+1200x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname=~"Flotilla(Paused|Overloaded)"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="FlotillaPaused"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname=~"Flotilla(Paused|Overloaded)"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="FlotillaOverloaded"}', value: 1}]
  - name: one gateway loses the builder, and then the other
    interval: 15s
    input_series:
      - {series: 'flotilla_node_info{instance="g0", role="gateway"}', values: 1x20}
      - {series: 'flotilla_node_info{instance="g1", role="gateway"}', values: 1x20}
      - {series: 'flotilla_node_info{instance="b0", role="builder"}', values: 1x20}
      - {series: 'flotilla_node_ready{instance="g0"}', values: 0x20}
      - {series: 'flotilla_node_ready{instance="g1"}', values: 1x8 0x11}
      - {series: 'flotilla_node_ready{instance="b0"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical", alertname=~"FlotillaNoGateway"})
        eval_time: 2m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical", alertname=~"FlotillaNoGateway"})
        eval_time: 2m30s
        exp_samples: [{labels: '{alertname="FlotillaNoGateway"}', value: 1}]
  - name: ready gateways refuse some sends, and then all
    interval: 15s
    input_series:
      - {series: 'flotilla_gateway_overloaded_total{reason="shard_unavailable"}', values: 0+50x20}
      - {series: 'flotilla_builder_transactions_total{instance="b0"}', values: 0+100x8 800x11}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical", alertname=~"FlotillaSendsFail"})
        eval_time: 2m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical", alertname=~"FlotillaSendsFail"})
        eval_time: 2m30s
        exp_samples: [{labels: '{alertname="FlotillaSendsFail"}', value: 1}]
  - name: checkpoints stop
    interval: 1m
    input_series:
      - {series: 'flotilla_bridge_checkpoint_age_seconds{instance="a0"}', values: 0+60x250}
      - {series: 'flotilla_bridge_checkpoint_delay_seconds{instance="a0"}', values: 3600x250}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical", alertname=~".*Checkpoint.*"})
        eval_time: 3h
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical", alertname=~".*Checkpoint.*"})
        eval_time: 4h5m
        exp_samples: [{labels: '{alertname="FlotillaCheckpointOverdue"}', value: 1}]
  - name: a builder refuses payments
    interval: 1m
    input_series:
      - {series: 'flotilla_builder_curfew{instance="b0"}', values: 0x5 1x5}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing", alertname="FlotillaCurfew"}', eval_time: 5m, exp_samples: []}
      - {expr: 'count(ALERTS{alertstate="firing", alertname="FlotillaCurfew"})', eval_time: 8m, exp_samples: [{labels: '{}', value: 1}]}
  - name: a message waits, a rotation is announced and an attester runs out of ETH
    interval: 1m
    input_series:
      - {series: 'flotilla_bridge_unserved_seconds{instance="a0"}', values: 0+60x310}
      - {series: 'flotilla_bridge_checkpoint_delay_seconds{instance="a0"}', values: 3600x310}
      - {series: 'flotilla_bridge_unwatched_seconds{instance="a0"}', values: 1x310}
      - {series: 'flotilla_bridge_rotation_time_seconds{instance="a0"}', values: 0x300 9x10}
      - {series: 'flotilla_bridge_attester_balance_wei{instance="a0"}', values: 1e18x300 5x10}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing", alertname=~".*(Unserved|Announced|Unfunded)"}', eval_time: 4h55m, exp_samples: []}
      - {expr: 'count(ALERTS{alertstate="firing", alertname=~".*(Unserved|Announced|Unfunded)"})', eval_time: 5h5m, exp_samples: [{labels: '{}', value: 3}]}
  - name: one attester disowns a checkpoint, and another lacks its slot
    interval: 1m
    input_series:
      - {series: 'flotilla_bridge_differing_checkpoint{instance="a0"}', values: 0x20}
      - {series: 'flotilla_bridge_differing_checkpoint{instance="a1"}', values: 0x5 7x14}
      - {series: 'flotilla_bridge_unknown_checkpoint{instance="a2"}', values: 0x3 6 6 0 7x13}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical", alertname=~".*Checkpoint.*"})
        eval_time: 5m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical", alertname=~".*Checkpoint.*"})
        eval_time: 6m
        exp_samples: [{labels: '{alertname="FlotillaFalseCheckpoint"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical", alertname=~".*Checkpoint.*"})
        eval_time: 13m
        exp_samples: [{labels: '{alertname="FlotillaFalseCheckpoint"}', value: 1}, {labels: '{alertname="FlotillaUnknownCheckpoint"}', value: 1}]
  - name: one attester is behind, and then the publishers stop
    interval: 1m
    input_series:
      - {series: 'flotilla_bridge_slot_age_seconds{instance="a0"}', values: 900+60x20}
      - {series: 'flotilla_bridge_slot_age_seconds{instance="a1"}', values: 20x10 80+60x9}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing", alertname="FlotillaAttestersBehind"}', eval_time: 10m, exp_samples: []}
      - {expr: 'count(ALERTS{alertstate="firing", alertname="FlotillaAttestersBehind"})', eval_time: 13m, exp_samples: [{labels: '{}', value: 1}]}
  - name: one attester loses Ethereum while another watches
    interval: 1m
    input_series:
      - {series: 'flotilla_bridge_unwatched_seconds{instance="a0"}', values: 5x20}
      - {series: 'flotilla_bridge_unwatched_seconds{instance="a1"}', values: 0+60x20}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing", alertname="FlotillaAttesterBlind"}', eval_time: 10m, exp_samples: []}
      - expr: count by (instance, severity) (ALERTS{alertstate="firing", alertname="FlotillaAttesterBlind"})
        eval_time: 12m
        exp_samples: [{labels: '{instance="a1", severity="warning"}', value: 1}]
  - name: one attester is down, and the other loses Ethereum
    interval: 1m
    input_series:
      - {series: 'up{job="flotilla-attester", instance="a0"}', values: 0x20}
      - {series: 'up{job="flotilla-attester", instance="a1"}', values: 1x20}
      - {series: 'flotilla_bridge_unwatched_seconds{instance="a1"}', values: 0+60x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical", alertname=~"FlotillaPortalUnwatched"})
        eval_time: 8m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical", alertname=~"FlotillaPortalUnwatched"})
        eval_time: 12m
        exp_samples: [{labels: '{alertname="FlotillaPortalUnwatched"}', value: 1}]
