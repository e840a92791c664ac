apiVersion: v2
name: tagline
description: Tagline's log nodes and workers
version: 0.7.0-dev
# StatefulSets can number their pods from one since this version.
kubeVersion: ">=1.31.0-0"
