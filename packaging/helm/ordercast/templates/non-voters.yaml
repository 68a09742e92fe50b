{{- $context := dict "root" . "component" "non-voter" }}
{{- $labels := include "ordercast.labels" $context }}
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}-non-voter
  labels: {{- $labels | nindent 4 }}
spec:
  minReadySeconds: {{ .Values.nonVoters.minReadySeconds }}
  {{- /* Two daemons cannot share the node's socket and name. */}}
  updateStrategy:
    rollingUpdate: { maxUnavailable: {{ .Values.nonVoters.maxUnavailable | default 1 }}, maxSurge: 0 }
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    {{- include "ordercast.pod" $context | nindent 4 }}
      {{- /* The kubelet creates the directory for root, and fsGroup does not apply to a hostPath. */}}
      initContainers:
        - name: socket-directory
          {{- include "ordercast.image" . | nindent 10 }}
          command: [/usr/bin/chown, "65532:65532", /run/ordercast]
          securityContext:
            runAsNonRoot: false
            runAsUser: 0
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL], add: [CHOWN] }
          volumeMounts:
            - { name: socket, mountPath: /run/ordercast }
