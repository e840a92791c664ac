{{/* The labels of one role's pods. It takes a list of the context and the role. */}}
{{- define "tagline.labels" -}}
app.kubernetes.io/name: tagline
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{/* What follows a node's id in its address. The address is stored in the log, and never changes. */}}
{{- define "tagline.addressSuffix" -}}
.{{ .Release.Name }}-node.{{ .Release.Namespace }}.svc:9092
{{- end }}

{{/* The founders' addresses, with commas between. */}}
{{- define "tagline.addresses" -}}
{{- range $index := until (int .Values.nodes.founders) -}}
{{ if $index }},{{ end }}{{ $.Release.Name }}-node-{{ add1 $index }}{{ include "tagline.addressSuffix" $ }}
{{- end -}}
{{- end }}

{{/* The settings that both roles' pods have. It takes a list of the context and the role. */}}
{{- define "tagline.pod" -}}
{{- $values := (first .).Values -}}
{{- $role := get $values (print (last .) "s") -}}
{{/* Service links are variables, which could be taken for Tagline's options. */ -}}
enableServiceLinks: false
automountServiceAccountToken: false
imagePullSecrets: {{ toJson $values.imagePullSecrets }}
nodeSelector: {{ toJson $role.nodeSelector }}
tolerations: {{ toJson $role.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: { type: RuntimeDefault }
topologySpreadConstraints:
  - maxSkew: 1
    topologyKey: {{ $values.rack.topologyKey | quote }}
    whenUnsatisfiable: {{ eq (last .) "node" | ternary "DoNotSchedule" "ScheduleAnyway" }}
    labelSelector:
      matchLabels: {{- include "tagline.labels" . | nindent 8 }}
volumes:
  - { name: tmp, emptyDir: {} }
  {{- with $values.tlsSecret }}
  - name: tls
    secret: { secretName: {{ quote . }}, defaultMode: 288 }
  {{- end }}
{{- end }}

{{/* The same for their containers. Each role goes on with its own variables. */}}
{{- define "tagline.container" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: { drop: [ALL] }
env:
  - name: TAGLINE_RACK
    valueFrom: { fieldRef: { fieldPath: {{ quote .Values.rack.fieldPath }} } }
  {{- if .Values.tlsSecret }}
  - { name: TAGLINE_TLS, value: /etc/tagline/tls }
  {{- else if eq (toString .Values.insecure) "true" }}
  - { name: TAGLINE_INSECURE, value: "true" }
  {{- else }}
  {{- fail "Set tlsSecret, or set insecure=true on a network that you trust." }}
  {{- end }}
  {{- with .Values.clusterId }}
  - { name: TAGLINE_CLUSTER_ID, value: {{ quote . }} }
  {{- end }}
{{- end }}

{{- define "tagline.mounts" -}}
- { name: tmp, mountPath: /tmp }
{{- if .Values.tlsSecret }}
- { name: tls, mountPath: /etc/tagline/tls, readOnly: true }
{{- end }}
{{- end }}

{{- define "tagline.scheme" -}}
{{ empty .Values.tlsSecret | ternary "HTTP" "HTTPS" }}
{{- end }}
