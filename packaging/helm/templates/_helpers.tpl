{{- define "evenmatch.labels" -}}
app.kubernetes.io/name: evenmatch
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{/* The first storage pods, which are also the first voters. */}}
{{- define "evenmatch.seeds" -}}
{{- $voters := add 1 (mul 2 .Values.tolerate) | int }}
{{- if lt (int .Values.storage.replicas) $voters }}
{{- fail (printf "storage.replicas must be at least %d, or tolerate lower" $voters) }}
{{- end }}
{{- range $i := until $voters }}
{{- if $i }},{{ end }}{{ $.Release.Name }}-storage-{{ $i }}.{{ include "evenmatch.domain" $ }}
{{- end }}
{{- end }}

{{- define "evenmatch.domain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc
{{- end }}

{{- define "evenmatch.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
{{- with .Values.image.pullSecrets }}
imagePullSecrets: {{ toJson . }}
{{- end }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "evenmatch.container" -}}
image: {{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}
imagePullPolicy: {{ .Values.image.pullPolicy }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{- define "evenmatch.volumes" -}}
- name: tmp
  emptyDir: {}
- name: credentials
  projected:
    defaultMode: 0440
    sources:
      - secret:
          name: {{ .Values.credentials.secret }}
          items:
            - {key: {{ .Values.credentials.authority }}, path: ca.pem}
            - {key: {{ .Values.credentials.certificate }}, path: node.pem}
            - {key: {{ .Values.credentials.key }}, path: node.key}
      - configMap:
          name: {{ .Release.Name }}-connection
{{- end }}
