{{- $secret := required "Set nodeSecret to the Secret with node.toml and the keys." .Values.nodeSecret -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "selector" . | nindent 4 }}
spec:
  # Never more. Of two pods with one node.toml, only one would take backups, so a second replica is a second release.
  replicas: 1
  serviceName: {{ .Release.Name }}
  selector:
    matchLabels: {{- include "selector" . | nindent 6 }}
  template:
    metadata:
      labels:
        {{- include "selector" . | nindent 8 }}
        {{- include "participant" . | nindent 8 }}
    spec:
      {{- with .Values.serviceAccountName }}
      serviceAccountName: {{ . }}
      {{- end }}
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "participant" . | nindent 18 }}
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: node
          image: {{ required "Set image.repository." .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}
          args: [node, /node/node.toml, --log-format, json]
          {{- with .Values.environmentSecret }}
          envFrom:
            - secretRef: { name: {{ . }} }
          {{- end }}
          ports:
            - { name: api, containerPort: {{ .Values.ports.api }} }
            - { name: health, containerPort: {{ .Values.ports.health }} }
          readinessProbe:
            httpGet: { path: /healthz, port: health }
            periodSeconds: 2
          # A node that is not ready is restoring or waiting, and a restart would only set it back. This path always answers 200.
          livenessProbe:
            httpGet: { path: /metrics, port: health }
            timeoutSeconds: 5
            failureThreshold: 6
          resources: {{ toJson .Values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: disk, mountPath: /node }
            - { name: secret, mountPath: /node/node.toml, subPath: node.toml, readOnly: true }
            # This mount follows the Secret, so rotated keys arrive without a restart.
            - { name: secret, mountPath: /node/keys, readOnly: true }
      volumes:
        - name: secret
          secret: { secretName: {{ $secret }}, defaultMode: 0440 }
  volumeClaimTemplates:
    - metadata: { name: disk }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: { storage: {{ .Values.storage.size }} }
