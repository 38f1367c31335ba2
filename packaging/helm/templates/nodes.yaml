{{- range $role := list "storage" "compute" }}
{{- $values := index $.Values $role }}
{{- $stores := eq $role "storage" }}
{{- $selector := printf "%s\napp.kubernetes.io/component: %s" (include "evenmatch.labels" $) $role }}
---
# One set holds the storage nodes of all zones, since several sets would roll at the same time.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  labels: {{- $selector | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  replicas: {{ $values.replicas }}
  # No node is ready before most voters run. A roll still takes one pod at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- $selector | nindent 6 }}
  template:
    metadata:
      labels: {{- $selector | nindent 8 }}
    spec:
      {{- include "evenmatch.pod" $ | nindent 6 }}
      terminationGracePeriodSeconds: 35
      nodeSelector: {{ toJson $values.nodeSelector }}
      tolerations: {{ toJson $values.tolerations }}
      {{- if $stores }}
      # The cluster counts each storage node as a machine.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- $selector | nindent 18 }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: {{ ternary "DoNotSchedule" "ScheduleAnyway" $values.requireZones }}
          labelSelector:
            matchLabels: {{- $selector | nindent 14 }}
      {{- end }}
      containers:
        - name: node
          {{- include "evenmatch.container" $ | nindent 10 }}
          args:
            - node
            - --role={{ $role }}
            - --name=$(POD)
            - --advertise=$(POD).{{ include "evenmatch.domain" $ }}
            - --zone=$(ZONE)
            - --seeds={{ include "evenmatch.seeds" $ }}
            # Kubernetes may open a volume's top folder to the group.
            - --data=/var/lib/evenmatch/node
            - --credentials=/etc/evenmatch
            - --probe-port=7402
          env:
            - {name: EVENMATCH_CLUSTER, value: /etc/evenmatch/cluster.yaml}
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          ports:
            - {name: api, containerPort: 7400}
            - {name: raft, containerPort: 7401}
            - {name: probes, containerPort: 7402}
          # The Service must have dropped the pod before it refuses requests.
          lifecycle:
            preStop: {sleep: {seconds: 5}}
          startupProbe:
            httpGet: {path: /health, port: probes}
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: {path: /health, port: probes}
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /ready, port: probes}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 5
          resources: {{ toJson $values.resources }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/evenmatch}
            - {name: credentials, mountPath: /etc/evenmatch, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        {{- include "evenmatch.volumes" $ | nindent 8 }}
        {{- if not $stores }}
        - name: data
          emptyDir: {}
        {{- end }}
  {{- if $stores }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $values.volume.storageClass }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ $values.volume.size }}}
  {{- end }}
{{- end }}
