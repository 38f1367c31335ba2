{{- if and .Release.IsInstall .Values.create }}
# No hook, since `helm install --wait` runs those only once the nodes are ready.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-create
  labels: {{- include "evenmatch.labels" . | nindent 4 }}
spec:
  podFailurePolicy:
    rules:
      - action: FailJob
        onExitCodes: {operator: In, values: [2]}
  template:
    spec:
      {{- include "evenmatch.pod" . | nindent 6 }}
      restartPolicy: Never
      containers:
        - name: create
          {{- include "evenmatch.container" . | nindent 10 }}
          args:
            - cluster
            - create
            - --credentials=/tmp
            - --seeds={{ include "evenmatch.seeds" . }}
            - --tolerate={{ .Values.tolerate }}
          resources:
            requests: {cpu: 100m}
            limits: {memory: 512Mi}
          # The command writes connection files beside the credentials.
          volumeMounts:
            - {name: tmp, mountPath: /tmp}
            {{- range list "ca.pem" "node.pem" "node.key" }}
            - {name: credentials, mountPath: /tmp/{{ . }}, subPath: {{ . }}, readOnly: true}
            {{- end }}
      volumes: {{- include "evenmatch.volumes" . | nindent 8 }}
{{- end }}
