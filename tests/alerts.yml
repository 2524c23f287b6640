# promtool test rules tests/alerts.yml
rule_files: [../deploy/alerts.yml]
tests:
  - name: a healthy cluster is quiet, and then finality stops at a rejected record
    interval: 1m
    input_series:
      - {series: 'flotilla_builder_active{instance="b0"}', values: 1x20}
      - {series: 'flotilla_builder_active{instance="b1"}', values: 0x20}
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
  - name: builders and voters that give no series at all
    interval: 1m
    input_series:
      - {series: 'up{job="flotilla", instance="b0"}', values: 0x5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="FlotillaNoBuilder"}', value: 1}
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
