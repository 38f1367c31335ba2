# Routine work takes one storage node at a time, which leaves room for a failure.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-storage
  labels: {{- include "evenmatch.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      {{- include "evenmatch.labels" . | nindent 6 }}
      app.kubernetes.io/component: storage
