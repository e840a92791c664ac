# The image that you built from the Dockerfile, with its tag.
image: ""
imagePullSecrets: []

# A Secret with the files of one member's folder from `tagline certs`.
tlsSecret: ""
# Run without that, so that anyone who can connect can do anything.
insecure: false

# The id that `tagline init` prints. Set it once the cluster exists, so that empty volumes never become a second cluster.
clusterId: ""

# The field of a pod that names its rack, and the label of Kubernetes nodes that pods are spread over.
rack:
  fieldPath: spec.nodeName
  topologyKey: kubernetes.io/hostname

nodes:
  # Drain and remove the highest ids before you lower this.
  count: 3
  # The first so many nodes create the cluster, and the others join it. Do not change it later.
  founders: 3
  storage: 100Gi
  storageClass: ""
  # More options of `tagline node`, such as ["--disk-quota", "90GiB"].
  args: []
  resources:
    requests: { cpu: 2, memory: 4Gi }
  nodeSelector: {}
  tolerations: []

workers:
  count: 3
  # An image whose entry point is your own job's program. The default is `image`, which runs billing.
  image: ""
  # More options of `tagline worker`, such as ["--threads", "8"].
  args: []
  # A worker keeps within three quarters of its memory limit, and caches other state on disk.
  resources:
    requests: { cpu: 2, memory: 8Gi }
    limits: { memory: 8Gi }
  nodeSelector: {}
  tolerations: []
