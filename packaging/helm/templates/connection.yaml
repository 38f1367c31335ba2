# Lies beside a node's credentials, so that the `cluster` commands can be run in its pod.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-connection
  labels: {{- include "evenmatch.labels" . | nindent 4 }}
data:
  cluster.yaml: |
    addresses: [{{ include "evenmatch.seeds" . | replace "," ":7400, " }}:7400]
    authority: ca.pem
    certificate: node.pem
    key: node.key
