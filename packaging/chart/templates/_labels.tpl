{{- define "selector" -}}
app.kubernetes.io/name: {{ .Chart.Name }}
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end -}}

{{- define "participant" -}}
harbourline/participant: {{ .Values.participant | default .Release.Name | quote }}
{{- end -}}
