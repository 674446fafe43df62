apiVersion: apps/v1
kind: Deployment
metadata: {name: host}
spec:
  replicas: 4
  # New hosts start first, so that each room moves about once.
  strategy: {rollingUpdate: {maxSurge: 10%, maxUnavailable: 0}}
  selector: {matchLabels: {role: host}}
  template:
    metadata: {labels: {role: host}}
    spec:
      # A shutdown waits up to --task-drain-timeout (60 s) for tasks, and then 600 s for transfers that make progress.
      terminationGracePeriodSeconds: 900
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {role: host}}
      containers:
        - name: roomd
          image: roomd-host
          args: [host, "--advertise=[$(POD_IP)]:8120"]
          resources:
            requests: {cpu: "2", memory: 6Gi}
            limits: {memory: 8Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: host}
spec:
  maxUnavailable: 10%
  selector: {matchLabels: {role: host}}
