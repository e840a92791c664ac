{{- $role := list . "node" }}
{{- if not (and (le 1 (int .Values.nodes.founders)) (le (int .Values.nodes.founders) (int .Values.nodes.count))) }}
{{- fail "nodes.founders must be between 1 and nodes.count." }}
{{- end }}
{{- $founders := list }}
{{- range $index, $address := include "tagline.addresses" . | splitList "," }}
{{- $founders = append $founders (printf "%d=%s" (add1 $index) $address) }}
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-node
  labels: {{- include "tagline.labels" $role | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-node
  replicas: {{ int .Values.nodes.count }}
  ordinals: { start: 1 }
  # No node is ready without its peers.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {{- include "tagline.labels" $role | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tagline.labels" $role | nindent 8 }}
    spec:
      {{- include "tagline.pod" $role | nindent 6 }}
      containers:
        - name: node
          image: {{ required "Set image to one that you have built from the Dockerfile." .Values.image | quote }}
          command:
            - sh
            - -c
            - if [ "$TAGLINE_ID" -le {{ len $founders }} ]; then exec tagline node --create "$FOUNDERS" "$@"; fi; exec tagline node --join "$SEEDS" "$@"
            - sh
          args: {{ toJson (toStrings .Values.nodes.args) }}
          {{- include "tagline.container" . | nindent 10 }}
            - name: TAGLINE_ID
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } }
            - { name: TAGLINE_ADVERTISE, value: "{{ .Release.Name }}-node-$(TAGLINE_ID){{ include "tagline.addressSuffix" . }}" }
            - { name: TAGLINE_LISTEN, value: "0.0.0.0:9092" }
            - { name: TAGLINE_DIR, value: /var/lib/tagline/log }
            - { name: FOUNDERS, value: {{ join "," $founders | quote }} }
            - { name: SEEDS, value: {{ include "tagline.addresses" . | quote }} }
          ports:
            - { name: tagline, containerPort: 9092 }
          # A node may wait for `tagline init` or for its peers, and a restart would not help it.
          startupProbe:
            httpGet: { path: /healthz, port: 9092, scheme: {{ include "tagline.scheme" . }} }
            periodSeconds: 2
            failureThreshold: 43200
          livenessProbe:
            httpGet: { path: /healthz, port: 9092, scheme: {{ include "tagline.scheme" . }} }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /readyz, port: 9092, scheme: {{ include "tagline.scheme" . }} }
            periodSeconds: 2
            timeoutSeconds: 5
          resources: {{ toJson .Values.nodes.resources }}
          volumeMounts:
            {{- include "tagline.mounts" . | nindent 12 }}
            - { name: data, mountPath: /var/lib/tagline }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.nodes.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: { storage: {{ quote .Values.nodes.storage }} }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-node
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "tagline.labels" $role | nindent 6 }}
