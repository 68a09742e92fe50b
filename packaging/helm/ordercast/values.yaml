# docs/containers.md describes the chart.

image:
  repository: ordercast
  # Empty selects the chart's appVersion.
  tag: ""
  pullPolicy: IfNotPresent
imagePullSecrets: []

# Set one of these: the content of a key file, or the name of a Secret with the entry `cluster.key`.
key: ""
keySecretName: ""

# Further lines of the configuration file, in TOML.
settings: ""
# IPv6 pods need "[::]".
metricsIp: 0.0.0.0
clusterDomain: cluster.local
priorityClassName: ""
# Above removal_timeout_ms, and above the 60 s for which a stopping daemon can wait for a client.
terminationGracePeriodSeconds: 90

# The listed hosts. They serve no client pod.
voters:
  # It cannot change after the installation.
  count: 5
  # An update replaces the next voter after this time, in which cached DNS records of the last one expire.
  minReadySeconds: 30
  # Set no CPU limit, because a throttled daemon counts as paused.
  resources:
    requests: { cpu: "1", memory: 2Gi }
  nodeSelector: {}
  tolerations: []

# One on each node, for its client pods.
nonVoters:
  # The directory on each node with `ordercast.sock`. Each release needs its own. Empty selects /run/ordercast-NAMESPACE-RELEASE.
  socketDirectory: ""
  # A follower also stores history, up to limits.history_bytes.
  replicaEligible: true
  minReadySeconds: 5
  # The most nodes without a daemon in an update. Failed nodes count, so keep it above their number.
  maxUnavailable: 1
  resources:
    requests: { cpu: 250m, memory: 1536Mi }
  nodeSelector: {}
  tolerations: []
