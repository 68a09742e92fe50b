{{- if eq (empty .Values.key) (empty .Values.keySecretName) }}
{{- fail "expected either key or keySecretName; run `ordercast keygen cluster.key`, and add `--set-file key=cluster.key`" }}
{{- end }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-config
  labels: {{- include "ordercast.labels" (dict "root" . "component" "config") | nindent 4 }}
data:
  ordercast.toml: {{ include "ordercast.config" . | toJson }}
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
