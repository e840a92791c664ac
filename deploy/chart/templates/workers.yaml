{{- $role := list . "worker" }}
# Workers store nothing. They are a StatefulSet so that a replaced pod keeps its name in the cluster.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-worker
  labels: {{- include "tagline.labels" $role | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-worker
  replicas: {{ int .Values.workers.count }}
  ordinals: { start: 1 }
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {{- include "tagline.labels" $role | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tagline.labels" $role | nindent 8 }}
    spec:
      {{- include "tagline.pod" $role | nindent 6 }}
      # After SIGTERM a worker runs its tasks until others have read their state.
      terminationGracePeriodSeconds: 300
      containers:
        - name: worker
          image: {{ .Values.workers.image | default .Values.image | quote }}
          args: {{ toJson (prepend (toStrings .Values.workers.args) "worker") }}
          {{- include "tagline.container" . | nindent 10 }}
            - name: TAGLINE_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - { name: TAGLINE_CLUSTER, value: {{ include "tagline.addresses" . | quote }} }
            - { name: TAGLINE_LISTEN, value: "0.0.0.0:9100" }
          ports:
            - { name: metrics, containerPort: 9100 }
          readinessProbe:
            httpGet: { path: /readyz, port: 9100, scheme: {{ include "tagline.scheme" . }} }
            periodSeconds: 2
            timeoutSeconds: 5
          resources: {{ toJson .Values.workers.resources }}
          volumeMounts: {{- include "tagline.mounts" . | nindent 12 }}
