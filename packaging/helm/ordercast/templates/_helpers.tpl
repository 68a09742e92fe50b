{{/* The argument of the templates `labels` and `pod` has the keys `root` and `component`. */}}
{{- define "ordercast.labels" -}}
app.kubernetes.io/name: ordercast
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .component }}
{{- end }}

{{- define "ordercast.image" -}}
image: {{ printf "%s:%s" .Values.image.repository (.Values.image.tag | default .Chart.AppVersion) | quote }}
imagePullPolicy: {{ .Values.image.pullPolicy }}
{{- end }}

{{- define "ordercast.socketDirectory" -}}
{{ .Values.nonVoters.socketDirectory | default (printf "/run/ordercast-%s-%s" .Release.Namespace .Release.Name) }}
{{- end }}

{{- define "ordercast.config" -}}
{{- $voters := printf "%s-voter" .Release.Name -}}
key_file = "/etc/ordercast-key/cluster.key"
socket_path = "/run/ordercast/ordercast.sock"
metrics_address = "{{ .Values.metricsIp }}:9813"
ring_size = {{ min .Values.voters.count 9 }}
replica_eligible = {{ .Values.nonVoters.replicaEligible }}
{{- /* The release is from the chart of 0.3.0. A new voter pod has no record of the version, and must not raise it. */}}
{{- if and (lookup "v1" "ConfigMap" .Release.Namespace (printf "%s-config" .Release.Name)) (not (regexMatch "(?m)^[\\s\"']*protocol_version" .Values.settings)) }}
protocol_version = 8
{{- end }}
hosts = [
{{- range $index := until (int .Values.voters.count) }}
    { name = "{{ $voters }}-{{ $index }}", address = "{{ $voters }}-{{ $index }}.{{ $voters }}.{{ $.Release.Namespace }}.svc.{{ $.Values.clusterDomain }}" },
{{- end }}
]
{{ .Values.settings }}
{{- end }}

{{/*
Not empty if the StatefulSet needs the guard: one pod beyond the voters, which is no listed host.
An update begins with the highest ordinal, whatever the state of the other pods. So it replaces the guard first,
and then deletes no voter until the guard is ready.
*/}}
{{- define "ordercast.needsGuard" -}}
{{- $name := printf "%s-voter" .Release.Name }}
{{- $needsGuard := false }}
{{- if not (lookup "apps/v1" "StatefulSet" .Release.Namespace "") }}
  {{- /* Even an empty list has keys, so this renderer cannot read the cluster. */}}
  {{- $needsGuard = true }}
{{- else if lookup "apps/v1" "StatefulSet" .Release.Namespace $name }}
  {{- $pod := dict }}
  {{- range $index := until (int .Values.voters.count) }}
    {{- $pod = lookup "v1" "Pod" $.Release.Namespace (printf "%s-%d" $name $index) }}
    {{- $isReady := false }}
    {{- range dig "status" "conditions" list $pod }}
      {{- $isReady = or $isReady (and (eq .type "Ready") (eq .status "True")) }}
    {{- end }}
    {{- $needsGuard = or $needsGuard (not $isReady) (dig "metadata" "deletionTimestamp" "" $pod) }}
  {{- end }}
  {{- /* The last voter has not become active, as after a defective update. Its replacement is harmless, and can repair it. */}}
  {{- $needsGuard = and $needsGuard (ne (dig "status" "phase" "" $pod) "Pending") }}
  {{- range dig "status" "containerStatuses" list $pod }}
    {{- $needsGuard = and $needsGuard .started }}
  {{- end }}
{{- end }}
{{- if $needsGuard }}true{{ end }}
{{- end }}

{{/* A pod template. The caller can append keys of `spec`. */}}
{{- define "ordercast.pod" -}}
{{- $values := .root.Values }}
{{- $isVoter := eq .component "voter" }}
{{- $componentValues := ternary $values.voters $values.nonVoters $isVoter -}}
metadata:
  labels: {{- include "ordercast.labels" . | nindent 4 }}
  annotations:
    checksum/key: {{ $values.key | sha256sum | quote }}
    {{- /* The kubelet would give a changed ConfigMap to the pods that the update has not replaced. */}}
    ordercast/config: {{ include "ordercast.config" .root | toJson }}
    prometheus.io/scrape: "true"
    prometheus.io/port: "9813"
spec:
  automountServiceAccountToken: false
  enableServiceLinks: false
  imagePullSecrets: {{ toJson $values.imagePullSecrets }}
  priorityClassName: {{ $values.priorityClassName | quote }}
  terminationGracePeriodSeconds: {{ $values.terminationGracePeriodSeconds }}
  nodeSelector: {{ toJson $componentValues.nodeSelector }}
  tolerations: {{ toJson $componentValues.tolerations }}
  securityContext:
    runAsNonRoot: true
    runAsUser: 65532
    runAsGroup: 65532
    fsGroup: 65532
    seccompProfile: { type: RuntimeDefault }
  containers:
    - name: daemon
      {{- include "ordercast.image" .root | nindent 6 }}
      args: [daemon, --config, /etc/ordercast/ordercast.toml]
      env:
        - name: ORDERCAST_DAEMON_NAME
          valueFrom: { fieldRef: { fieldPath: {{ ternary "metadata.name" "spec.nodeName" $isVoter }} } }
        - name: ORDERCAST_DAEMON_ADDRESS
          valueFrom: { fieldRef: { fieldPath: status.podIP } }
        - name: ORDERCAST_FAILURE_DOMAIN
          valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
      ports:
        - { name: ordercast, containerPort: 4813, protocol: UDP }
        - { name: metrics, containerPort: 9813 }
      {{- /* No probe ends a container for a missing quorum, which a restart cannot restore. */}}
      livenessProbe: { httpGet: { path: /metrics, port: metrics }, periodSeconds: 10, timeoutSeconds: 5, failureThreshold: 6 }
      {{- /*
      A container counts as started once its daemon has been active, which `ordercast.needsGuard` reads.
      A non-voter then stays ready, because an update replaces all unready pods of a DaemonSet at once.
      */}}
      startupProbe: { httpGet: { path: /healthz, port: metrics }, periodSeconds: 1, failureThreshold: 2147483647 }
      {{- if $isVoter }}
      {{- /* An update examines only the pods that it has replaced, so each must report the failures of the others. */}}
      readinessProbe:
        httpGet: { path: "/healthz?spare_host", port: metrics }
        periodSeconds: 1
        failureThreshold: 1
        {{- if semverCompare "<1.34.0-0" .root.Capabilities.KubeVersion.Version }}
        {{- /* These versions ignore the minReadySeconds of a Parallel StatefulSet in an update. */}}
        initialDelaySeconds: {{ $values.voters.minReadySeconds }}
        {{- end }}
      {{- end }}
      resources: {{ toJson $componentValues.resources }}
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: { drop: [ALL] }
      volumeMounts:
        - { name: config, mountPath: /etc/ordercast, readOnly: true }
        - { name: key, mountPath: /etc/ordercast-key, readOnly: true }
        - { name: socket, mountPath: /run/ordercast }
  volumes:
    - name: config
      downwardAPI:
        items:
          - { path: ordercast.toml, fieldRef: { fieldPath: "metadata.annotations['ordercast/config']" } }
    - name: key
      secret: { secretName: {{ $values.keySecretName | default (printf "%s-key" .root.Release.Name) | quote }}, defaultMode: 288 } # 0440
    - name: socket
      {{- if $isVoter }}
      {{- /* The file of its last generation must not outlast the pod, whose successor can run on another node. */}}
      emptyDir: { medium: Memory }
      {{- else }}
      hostPath: { path: {{ include "ordercast.socketDirectory" .root | quote }}, type: DirectoryOrCreate }
      {{- end }}
{{- end }}
