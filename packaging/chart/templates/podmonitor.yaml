{{- if .Values.podMonitor }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "selector" . | nindent 4 }}
spec:
  selector:
    matchLabels: {{- include "selector" . | nindent 6 }}
  podMetricsEndpoints:
    - port: health
      interval: 5s
      scrapeTimeout: 2s
      # The labels that monitoring/alerts.yml and the dashboard use.
      relabelings:
        - { targetLabel: job, replacement: harbourline }
        - { targetLabel: role, replacement: participant }
        - { targetLabel: instance, replacement: {{ .Release.Name | quote }} }
{{- end }}
