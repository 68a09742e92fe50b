{{- if eq (empty .Values.key) (empty .Values.keySecretName) }}
{{- fail "expected either key or keySecretName; run `ordercast keygen cluster.key`, and add `--set-file key=cluster.key`" }}
{{- end }}
{{- /* A pod of an earlier chart mounts this one, and could not restart without it. */}}
{{- with lookup "v1" "ConfigMap" .Release.Namespace (printf "%s-config" .Release.Name) }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .metadata.name }}
  labels: {{- include "ordercast.labels" (dict "root" $ "component" "config") | nindent 4 }}
data: {{ toJson .data }}
---
{{- end }}
{{- /* The API server refuses a new count even if the renderer cannot read the cluster. Argo CD then applies nothing else. */}}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-voter-count
  annotations: { argocd.argoproj.io/sync-wave: "-1" }
  labels: {{- include "ordercast.labels" (dict "root" . "component" "config") | nindent 4 }}
immutable: true
data:
  count: {{ .Values.voters.count | quote }}
{{- if .Values.key }}
---
apiVersion: v1
kind: Secret
metadata:
  name: {{ .Release.Name }}-key
  labels: {{- include "ordercast.labels" (dict "root" . "component" "config") | nindent 4 }}
data:
  cluster.key: {{ b64enc .Values.key | quote }}
{{- end }}
