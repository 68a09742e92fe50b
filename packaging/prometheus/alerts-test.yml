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
  - name: A pending voter or non-voter, which is no scrape target, raises an alert.
    interval: 1m
    input_series:
      - { series: 'ordercast_active_hosts{job="ordercast", instance="a"}', values: "4x20 5x20" }
      - { series: 'ordercast_configured_daemons{job="ordercast", instance="a"}', values: "5x41" }
      - { series: 'kube_daemonset_status_number_unavailable{namespace="n", daemonset="r-non-voter"}', values: "0x20 2x20" }
    alert_rule_test:
      - { eval_time: 14m, alertname: OrdercastDaemonMissing, exp_alerts: [] }
      - eval_time: 16m
        alertname: OrdercastDaemonMissing
        exp_alerts:
          - exp_labels: { severity: warning, job: ordercast }
            exp_annotations:
              summary: "Expected daemons are missing, 1 in all."
              runbook_url: file:///usr/share/doc/ordercast/docs/monitoring.md#ordercastdaemonmissing
      - eval_time: 40m
        alertname: OrdercastDaemonMissing
        exp_alerts:
          - exp_labels: { severity: warning, namespace: "n", daemonset: r-non-voter }
            exp_annotations:
              summary: "Expected daemons are missing, 2 in all."
              runbook_url: file:///usr/share/doc/ordercast/docs/monitoring.md#ordercastdaemonmissing
  - name: An event before the first scrape of a process fires its alert for 10 minutes.
    interval: 1m
    input_series:
      - { series: 'ordercast_uptime_seconds{job="ordercast", instance="a"}', values: "5+60x12" }
      - { series: 'ordercast_failed_resumptions_total{job="ordercast", instance="a", reason="expired"}', values: "1x12" }
      - { series: 'ordercast_client_disconnects_total{job="ordercast", instance="a", reason="no_quorum"}', values: "1x12" }
      - { series: 'ordercast_discarded_requests_total{job="ordercast", instance="a"}', values: "1x12" }
      - { series: 'ordercast_slow_reader_disconnects_total{job="ordercast", instance="a"}', values: "1x12" }
    alert_rule_test:
      - eval_time: 9m
        alertname: OrdercastResumptionFailed
        exp_alerts:
          - exp_labels: { severity: warning, job: ordercast, instance: a, reason: expired }
            exp_annotations:
              summary: "A client of a could not resume, for expired. The daemon's log names it."
              runbook_url: file:///usr/share/doc/ordercast/docs/monitoring.md#ordercastresumptionfailed
      - { eval_time: 11m, alertname: OrdercastResumptionFailed, exp_alerts: [] }
      - eval_time: 9m
        alertname: OrdercastClientsDisconnected
        exp_alerts:
          - exp_labels: { severity: warning, job: ordercast, instance: a, reason: no_quorum }
            exp_annotations:
              summary: "The daemon at a disconnected clients for no_quorum. Its log names them."
              runbook_url: file:///usr/share/doc/ordercast/docs/monitoring.md#ordercastclientsdisconnected
      - { eval_time: 11m, alertname: OrdercastClientsDisconnected, exp_alerts: [] }
      - eval_time: 9m
        alertname: OrdercastRequestsDiscarded
        exp_alerts:
          - exp_labels: { severity: warning, job: ordercast, instance: a }
            exp_annotations:
              summary: "The daemon at a discarded accepted requests. Its log names their clients."
              runbook_url: file:///usr/share/doc/ordercast/docs/monitoring.md#ordercastrequestsdiscarded
      - { eval_time: 11m, alertname: OrdercastRequestsDiscarded, exp_alerts: [] }
      - eval_time: 9m
        alertname: OrdercastSlowReaderDisconnected
        exp_alerts:
          - exp_labels: { severity: warning, job: ordercast, instance: a }
            exp_annotations:
              summary: "The daemon at a disconnected a slow reader. Its log names the client."
              runbook_url: file:///usr/share/doc/ordercast/docs/monitoring.md#ordercastslowreaderdisconnected
      - { eval_time: 11m, alertname: OrdercastSlowReaderDisconnected, exp_alerts: [] }
