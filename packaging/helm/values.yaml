image:
  repository: evenmatch
  tag: "" # The chart's appVersion, if empty
  pullPolicy: IfNotPresent
  pullSecrets: []

# A Secret with ca.pem, node.pem and node.key. For one of cert-manager, name ca.crt, tls.crt and tls.key.
credentials:
  secret: evenmatch
  authority: ca.pem
  certificate: node.pem
  key: node.key

# Whether `helm install` creates the cluster. Turn it off to install over volumes that hold one.
create: true
# The machines whose loss the cluster survives. It is fixed at creation.
tolerate: 2

service:
  type: ClusterIP

# A node takes its threads and its memory from the container's limits.
storage:
  replicas: 5
  # Spread strictly over the zones. Turn it off where machines have no zone, or no pod finds a place.
  requireZones: true
  resources:
    limits: {cpu: 4, memory: 16Gi}
  volume:
    size: 100Gi
    storageClass: ""
  nodeSelector: {}
  tolerations: []

compute:
  replicas: 0
  resources:
    limits: {cpu: 4, memory: 16Gi}
  nodeSelector: {}
  tolerations: []
