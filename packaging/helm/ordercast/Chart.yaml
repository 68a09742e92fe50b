apiVersion: v2
name: ordercast
description: Ordered, reliable group messaging, with a daemon on every node
version: 0.3.0
appVersion: 0.3.0
kubeVersion: ">=1.27.0-0"
