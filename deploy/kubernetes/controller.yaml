apiVersion: apps/v1
kind: StatefulSet
metadata: {name: controller}
spec:
  replicas: 3 # roomd.yaml lists each one.
  serviceName: controller
  podManagementPolicy: Parallel
  minReadySeconds: 5
  selector: {matchLabels: {role: controller}}
  template:
    metadata: {labels: {role: controller}}
    spec:
      # With --safe-shutdown, the last ready controller serves until another is ready.
      terminationGracePeriodSeconds: 31536000
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {role: controller}}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {role: controller}}
      containers:
        - name: roomd
          image: roomd-controller
          args: [controller, "--advertise=$(ROOMD_ID).controller:8120", --safe-shutdown]
          env:
            # Release 0.5.0 ignores this variable and would refuse the flag, so a rollback needs only the image's tag.
            - {name: ROOMD_DATA_DIR, value: /var/lib/roomd/controller}
          resources:
            requests: {cpu: "1", memory: 512Mi}
            limits: {memory: 1Gi}
          volumeMounts:
            - {name: data, mountPath: /var/lib/roomd}
  volumeClaimTemplates:
    # The record, by which the cluster detects old copies of the stores' volumes. Never restore this volume.
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 1Gi}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: controller}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {role: controller}}
---
apiVersion: v1
kind: Service
metadata: {name: controller}
spec:
  selector: {role: controller}
  clusterIP: None
  # A controller becomes ready only after the other nodes have connected to it.
  publishNotReadyAddresses: true
