# Alert rules for a scrape job named `ordercast`. Each `runbook_url` is in the manual that the Debian package installs.
# Every daemon reports the cluster-wide figures, so those rules aggregate over the job and fire once.
# `increase` misses what a process counts before its first scrape, so the rules for single events also test a young one's total.
groups:
  - name: ordercast
    rules:
      - alert: OrdercastNoQuorum
        # A daemon that is down exports nothing.
        expr: max by (job) (ordercast_active) == 0 or absent(ordercast_active{job="ordercast"})
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No daemon is active, so nothing is ordered.
          runbook_url: file:///usr/share/doc/ordercast/docs/monitoring.md#ordercastnoquorum

      - alert: OrdercastQuorumAtRisk
        expr: >-
          max by (job) (ordercast_active_hosts) < max by (job) (ordercast_configured_daemons)
          and max by (job) (ordercast_active_hosts) <= 0.7 * max by (job) (ordercast_configured_daemons)
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Only {{ $value }} hosts are active, which is at most 70% of the configured hosts.
          runbook_url: file:///usr/share/doc/ordercast/docs/monitoring.md#ordercastquorumatrisk

      - alert: OrdercastDaemonDown
        expr: up{job="ordercast"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: The daemon at {{ $labels.instance }} does not answer.
          runbook_url: file:///usr/share/doc/ordercast/docs/monitoring.md#ordercastdaemondown

      - alert: OrdercastDaemonMissing
        # Service discovery has no target for a pending pod, so `up` does not show it. The last term needs kube-state-metrics.
        expr: >-
          max by (job) (ordercast_configured_daemons) - max by (job) (ordercast_active_hosts) > 0
          unless on (job) (up{job="ordercast"} == 0 or ordercast_active == 0)
          or max by (namespace, daemonset) (kube_daemonset_status_number_unavailable{daemonset=~".+-non-voter"}) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: Expected daemons are missing, {{ $value }} in all.
          runbook_url: file:///usr/share/doc/ordercast/docs/monitoring.md#ordercastdaemonmissing

      - alert: OrdercastDaemonInactive
        expr: ordercast_active == 0 and on (job) max by (job) (ordercast_active) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: The daemon at {{ $labels.instance }} runs but is outside the membership.
          runbook_url: file:///usr/share/doc/ordercast/docs/monitoring.md#ordercastdaemoninactive

      - alert: OrdercastDaemonRemoved
        expr: max by (job, reason) (increase(ordercast_removals_total{reason!="graceful_stop"}[10m])) > 0
        labels: { severity: warning }
        annotations:
          summary: A daemon was removed for {{ $labels.reason }}. `ordercast status` names it.
          runbook_url: file:///usr/share/doc/ordercast/docs/monitoring.md#ordercastdaemonremoved

      - alert: OrdercastDaemonCrashed
        expr: ordercast_previous_process_crashed == 1 and ordercast_uptime_seconds < 600
        labels: { severity: warning }
        annotations:
          summary: The daemon at {{ $labels.instance }} has restarted after a crash.
          runbook_url: file:///usr/share/doc/ordercast/docs/monitoring.md#ordercastdaemoncrashed

      - alert: OrdercastClientsDisconnected
        expr: >-
          increase(ordercast_client_disconnects_total{reason!~"daemon_stopped|slow_reader"}[10m]) > 0
          or ordercast_client_disconnects_total{reason!~"daemon_stopped|slow_reader"} > 0
          and ignoring (reason) ordercast_uptime_seconds < 600
        labels: { severity: warning }
        annotations:
          summary: The daemon at {{ $labels.instance }} disconnected clients for {{ $labels.reason }}. Its log names them.
          runbook_url: file:///usr/share/doc/ordercast/docs/monitoring.md#ordercastclientsdisconnected

      - alert: OrdercastResumptionFailed
        expr: >-
          increase(ordercast_failed_resumptions_total[10m]) > 0
          or ordercast_failed_resumptions_total > 0 and ignoring (reason) ordercast_uptime_seconds < 600
        labels: { severity: warning }
        annotations:
          summary: A client of {{ $labels.instance }} could not resume, for {{ $labels.reason }}. The daemon's log names it.
          runbook_url: file:///usr/share/doc/ordercast/docs/monitoring.md#ordercastresumptionfailed

      - alert: OrdercastRequestsDiscarded
        expr: >-
          increase(ordercast_discarded_requests_total[10m]) > 0
          or ordercast_discarded_requests_total > 0 and ordercast_uptime_seconds < 600
        labels: { severity: warning }
        annotations:
          summary: The daemon at {{ $labels.instance }} discarded accepted requests. Its log names their clients.
          runbook_url: file:///usr/share/doc/ordercast/docs/monitoring.md#ordercastrequestsdiscarded

      - alert: OrdercastDaemonLags
        expr: >-
          increase(ordercast_stream_lag_seconds_count[10m])
          - ignoring (le) increase(ordercast_stream_lag_seconds_bucket{le="1.0"}[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: The daemon at {{ $labels.instance }} has delivered events more than 1 s late.
          runbook_url: file:///usr/share/doc/ordercast/docs/monitoring.md#ordercastdaemonlags

      - alert: OrdercastEventLoopStalls
        expr: >-
          increase(ordercast_loop_stall_seconds_count[10m])
          - ignoring (le) increase(ordercast_loop_stall_seconds_bucket{le="0.05"}[10m]) > 20
        labels: { severity: warning }
        annotations:
          summary: The daemon at {{ $labels.instance }} has stalled for over 50 ms more than 20 times in 10 minutes.
          runbook_url: file:///usr/share/doc/ordercast/docs/monitoring.md#ordercasteventloopstalls

      - alert: OrdercastFrequentSuspensions
        expr: max by (job) (increase(ordercast_suspensions_total[15m])) > 10
        labels: { severity: warning }
        annotations:
          summary: More than 10 suspensions in 15 minutes. `ordercast status` names the hosts.
          runbook_url: file:///usr/share/doc/ordercast/docs/monitoring.md#ordercastfrequentsuspensions

      - alert: OrdercastFrequentReformations
        expr: max by (job) (increase(ordercast_reformations_total[15m])) > 10
        for: 20m
        labels: { severity: warning }
        annotations:
          summary: The ring keeps reforming. `ordercast status` names the hosts and the causes.
          runbook_url: file:///usr/share/doc/ordercast/docs/monitoring.md#ordercastfrequentreformations

      - alert: OrdercastSlowToken
        expr: >-
          histogram_quantile(0.99, sum by (job, le) (rate(ordercast_token_rotation_seconds_bucket[5m]))) > 0.05
          and sum by (job) (rate(ordercast_accepted_sends_total[5m])) > 1000
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Under load, the token's p99 rotation time is {{ $value | humanizeDuration }}.
          runbook_url: file:///usr/share/doc/ordercast/docs/monitoring.md#ordercastslowtoken

      - alert: OrdercastHighDeliveryLatency
        expr: histogram_quantile(0.99, rate(ordercast_delivery_latency_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Messages from {{ $labels.instance }} have a p99 delivery latency of {{ $value | humanizeDuration }}.
          runbook_url: file:///usr/share/doc/ordercast/docs/monitoring.md#ordercasthighdeliverylatency

      - alert: OrdercastAdmissionRefused
        expr: rate(ordercast_admission_refusals_total[2m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The daemon at {{ $labels.instance }} refuses another, or is refused. `ordercast status` gives the reason.
          runbook_url: file:///usr/share/doc/ordercast/docs/monitoring.md#ordercastadmissionrefused

      - alert: OrdercastSendsRefused
        expr: rate(ordercast_refused_sends_total[2m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The daemon at {{ $labels.instance }} keeps refusing sends.
          runbook_url: file:///usr/share/doc/ordercast/docs/monitoring.md#ordercastsendsrefused

      - alert: OrdercastSlowReaderDisconnected
        expr: >-
          increase(ordercast_slow_reader_disconnects_total[10m]) > 0
          or ordercast_slow_reader_disconnects_total > 0 and ordercast_uptime_seconds < 600
        labels: { severity: warning }
        annotations:
          summary: The daemon at {{ $labels.instance }} disconnected a slow reader. Its log names the client.
          runbook_url: file:///usr/share/doc/ordercast/docs/monitoring.md#ordercastslowreaderdisconnected

      - alert: OrdercastConnectionsRejected
        expr: rate(ordercast_rejected_connections_total[2m]) > 0 or rate(ordercast_accept_errors_total[2m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The daemon at {{ $labels.instance }} keeps rejecting clients.
          runbook_url: file:///usr/share/doc/ordercast/docs/monitoring.md#ordercastconnectionsrejected

      - alert: OrdercastKernelDrops
        expr: rate(ordercast_kernel_drops_total[2m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The UDP receive buffer at {{ $labels.instance }} overflows.
          runbook_url: file:///usr/share/doc/ordercast/docs/monitoring.md#ordercastkerneldrops

      - alert: OrdercastPacketLoss
        expr: >-
          (rate(ordercast_entry_retransmissions_total[5m]) + rate(ordercast_channel_retransmissions_total[5m]))
          / rate(ordercast_sent_datagrams_total[5m]) > 0.05
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The daemon at {{ $labels.instance }} resends {{ $value | humanizePercentage }} of its datagrams.
          runbook_url: file:///usr/share/doc/ordercast/docs/monitoring.md#ordercastpacketloss

      - alert: OrdercastPathLimited
        expr: max by (job) (ordercast_path_limited) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: A path drops full datagrams, so the cluster sends smaller ones. `ordercast status` gives the limit.
          runbook_url: file:///usr/share/doc/ordercast/docs/monitoring.md#ordercastpathlimited

      - alert: OrdercastUnauthenticatedDatagrams
        expr: rate(ordercast_authentication_failures_total[2m]) > 0 or rate(ordercast_version_mismatches_total[2m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The daemon at {{ $labels.instance }} receives datagrams with another key or envelope version.
          runbook_url: file:///usr/share/doc/ordercast/docs/monitoring.md#ordercastunauthenticateddatagrams
