{{- $name := printf "%s-voter" .Release.Name }}
{{- $context := dict "root" . "component" "voter" }}
{{- $labels := include "ordercast.labels" $context }}
{{- with lookup "apps/v1" "StatefulSet" .Release.Namespace $name }}
{{- $installedCount := int (index .metadata.annotations "ordercast/voter-count") }}
{{- if ne $installedCount (int $.Values.voters.count) }}
{{- fail (printf "voters.count = %v: expected %v, because a change needs a stop of all daemons; uninstall the release first" $.Values.voters.count $installedCount) }}
{{- end }}
{{- end }}
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  clusterIP: None
  {{- /* A voter is ready only with a quorum, for which it must first resolve the others. */}}
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
  ports:
    - { name: ordercast, port: 4813, protocol: UDP }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
  annotations:
    ordercast/voter-count: {{ .Values.voters.count | quote }}
spec:
  serviceName: {{ $name }}
  replicas: {{ add .Values.voters.count (ternary 0 1 (empty (include "ordercast.needsGuard" .))) }}
  {{- /* OrderedReady would wait for the readiness of the first voter. Updates still replace one at a time. */}}
  podManagementPolicy: Parallel
  minReadySeconds: {{ .Values.voters.minReadySeconds }}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    {{- include "ordercast.pod" $context | nindent 4 }}
      topologySpreadConstraints:
        {{- /* The scheduler ignores every preference on a node without a zone label, so the nodes need a requirement. */}}
        {{- range $key, $action := dict "topology.kubernetes.io/zone" "ScheduleAnyway" "kubernetes.io/hostname" "DoNotSchedule" }}
        - topologyKey: {{ $key }}
          maxSkew: 1
          whenUnsatisfiable: {{ $action }}
          nodeTaintsPolicy: Honor
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
            {{- /* The guard must not displace a voter. */}}
            matchExpressions:
              - { key: statefulset.kubernetes.io/pod-name, operator: NotIn, values: [{{ $name }}-{{ $.Values.voters.count }}] }
        {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
