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
      # A rollout ignores the disruption budget, and deletes a pod although another is down. With
      # --safe-shutdown, that pod serves until its shards keep a quorum, so the kubelet must not kill it.
      terminationGracePeriodSeconds: 31536000
      serviceAccountName: store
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
      initContainers:
        - name: zone
          image: roomd-store
          args: [kubernetes-zone, $(NODE_NAME), /etc/roomd/topology/zone]
          env:
            - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          resources:
            requests: {cpu: 100m, memory: 128Mi}
            limits: {memory: 128Mi}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
            readOnlyRootFilesystem: true
          volumeMounts:
            - {name: topology, mountPath: /etc/roomd/topology}
            - {name: api-access, mountPath: /var/run/secrets/kubernetes.io/serviceaccount}
      containers:
        - name: roomd
          image: roomd-store
          args:
            - store
            - --advertise=[$(POD_IP)]:8120
            - --data-dir=/var/lib/roomd/store
            - --zone-file=/etc/roomd/topology/zone
            - --safe-shutdown
          resources:
            requests: {cpu: "4", memory: 6Gi}
            limits: {memory: 8Gi}
          volumeMounts:
            - {name: data, mountPath: /var/lib/roomd}
            - {name: topology, mountPath: /etc/roomd/topology}
      volumes:
        - {name: topology, emptyDir: {}}
        - name: api-access
          projected:
            sources:
              - serviceAccountToken: {path: token, expirationSeconds: 600}
              - configMap: {name: kube-root-ca.crt}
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
