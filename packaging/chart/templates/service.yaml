# Only the API. The health port asks for no token.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "selector" . | nindent 4 }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector: {{- include "selector" . | nindent 4 }}
  ports:
    - { name: api, port: {{ .Values.ports.api }}, targetPort: api }
