# Gives each pod its lasting name. Nodes must find each other before they can be ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "evenmatch.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "evenmatch.labels" . | nindent 4 }}
  ports:
    - {name: api, port: 7400}
    - {name: raft, port: 7401}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "evenmatch.labels" . | nindent 4 }}
spec:
  type: {{ .Values.service.type }}
  selector:
    {{- include "evenmatch.labels" . | nindent 4 }}
    app.kubernetes.io/component: storage
  ports:
    - {name: api, port: 7400}
