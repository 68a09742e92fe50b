# Run with `promtool test rules packaging/prometheus/alerts-test.yml`.
rule_files: [alerts.yml]
tests:
  - name: The critical alert fires when no daemon is active, and when every daemon is down.
    interval: 1m
    input_series:
      - { series: 'ordercast_active{job="ordercast", instance="a"}', values: "1 1 0 0 0 1 1 stale" }
      - { series: 'ordercast_active{job="ordercast", instance="b"}', values: "0 0 0 0 0 0 0 stale" }
    alert_rule_test:
      - { eval_time: 1m, alertname: OrdercastNoQuorum, exp_alerts: [] }
      - eval_time: 4m
        alertname: OrdercastNoQuorum
        exp_alerts: &firing
          - exp_labels: { severity: critical, job: ordercast }
            exp_annotations:
              summary: "No daemon is active, so nothing is ordered."
              runbook_url: file:///usr/share/doc/ordercast/docs/monitoring.md#ordercastnoquorum
      - { eval_time: 6m, alertname: OrdercastNoQuorum, exp_alerts: [] }
      - { eval_time: 9m, alertname: OrdercastNoQuorum, exp_alerts: *firing }
  - name: Non-voters do not hide missing hosts.
    interval: 1m
    input_series:
      - { series: 'ordercast_active_daemons{job="ordercast", instance="a"}', values: "5x10" }
      - { series: 'ordercast_active_hosts{job="ordercast", instance="a"}', values: "3x10" }
      - { series: 'ordercast_configured_daemons{job="ordercast", instance="a"}', values: "5x10" }
    alert_rule_test:
      - eval_time: 8m
        alertname: OrdercastQuorumAtRisk
        exp_alerts:
          - exp_labels: { severity: critical, job: ordercast }
            exp_annotations:
              summary: "Only 3 hosts are active, which is at most 70% of the configured hosts."
              runbook_url: file:///usr/share/doc/ordercast/docs/monitoring.md#ordercastquorumatrisk
