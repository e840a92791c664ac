{{- range $role, $port := dict "node" 9092 "worker" 9100 }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  labels: {{- include "tagline.labels" (list $ $role) | nindent 4 }}
spec:
  clusterIP: None
  # Nodes must find each other before they can be ready.
  publishNotReadyAddresses: true
  selector: {{- include "tagline.labels" (list $ $role) | nindent 4 }}
  ports:
    - { name: tagline, port: {{ $port }} }
{{- end }}
