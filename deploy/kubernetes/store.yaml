apiVersion: apps/v1
kind: StatefulSet
metadata: {name: store}
spec:
  replicas: 5
  serviceName: store
  # No store becomes ready alone. Updates still replace one pod at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 5
  selector: {matchLabels: {role: store}}
  template:
    metadata: {labels: {role: store}}
    spec:
      terminationGracePeriodSeconds: 30
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {role: store}}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {role: store}}
      containers:
        - name: roomd
          image: roomd
          args: [store, "--advertise=$(POD_IP):8120"]
          resources:
            requests: {cpu: "4", memory: 6Gi}
            limits: {memory: 8Gi}
          volumeMounts:
            - {name: data, mountPath: /var/lib/roomd}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 100Gi}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: store}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {role: store}}
---
apiVersion: v1
kind: Service
metadata: {name: store}
spec:
  selector: {role: store}
  clusterIP: None
