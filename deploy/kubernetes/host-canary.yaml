# Hosts that take only the cohort of "roomd rollout start". kustomization.yaml sets their number and tag.
apiVersion: apps/v1
kind: Deployment
metadata: {name: host-canary}
spec:
  replicas: 0
  selector: {matchLabels: {role: host-canary}}
  template:
    metadata: {labels: {role: host-canary}}
    spec:
      # A shutdown waits up to --task-drain-timeout (60 s) for tasks, and then 600 s for transfers that make progress.
      terminationGracePeriodSeconds: 900
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {role: host-canary}}
      containers:
        - name: roomd
          image: roomd-host-canary
          args: [host, --canary, "--advertise=[$(POD_IP)]:8120"]
          resources:
            requests: {cpu: "2", memory: 6Gi}
            limits: {memory: 8Gi}
