image:
  # Where you have published what `scripts/image` built. Required.
  repository: ""
  # The default is the chart's appVersion.
  tag: ""
  pullSecrets: []

# The Secret with this replica's node.toml and every file of its keys folder. Required.
nodeSecret: ""
# A Secret whose entries become the node's environment, such as AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
environmentSecret: ""
# A service account of your own, such as one that has a role for the object store.
serviceAccountName: ""

# The replicas of one participant give the same name here, and are then kept on different machines.
participant: ""

# As in node.toml, which must listen on 0.0.0.0.
ports:
  api: 7000
  health: 7001

service:
  type: ClusterIP
  annotations: {}

# docs/operate/sizing.md says how much a year takes.
storage:
  size: 100Gi
  className: ""

# There is no limit on CPU, since a node that is throttled holds up every trade that it confirms.
resources:
  requests: { cpu: 500m, memory: 512Mi }
  limits: { memory: 2Gi }

# Have the Prometheus operator scrape the node.
podMonitor: false

nodeSelector: {}
tolerations: []
