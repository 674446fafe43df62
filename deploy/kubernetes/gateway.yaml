apiVersion: apps/v1
kind: Deployment
metadata: {name: gateway}
spec:
  replicas: 3
  strategy: {rollingUpdate: {maxSurge: 1, maxUnavailable: 0}}
  # Above the 15 s of a drain, so that one gateway's clients reconnect at a time.
  minReadySeconds: 20
  selector: {matchLabels: {role: gateway}}
  template:
    metadata: {labels: {role: gateway}}
    spec:
      # A shutdown waits up to 600 s for transfers that make progress.
      terminationGracePeriodSeconds: 660
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {role: gateway}}
      containers:
        - name: roomd
          image: roomd-gateway
          args:
            - gateway
            - --listen=:8443
            - --advertise=[$(POD_IP)]:8443
            - --loops=2
            - --tls-cert-file=/etc/roomd/tls/tls.crt
            - --tls-key-file=/etc/roomd/tls/tls.key
            - --jwt-secret-file=/etc/roomd/jwt
          resources:
            requests: {cpu: "4", memory: 6Gi}
            limits: {memory: 8Gi}
          ports:
            - {name: clients, containerPort: 8443}
          # The load balancer stops sending clients before the gateway refuses them.
          lifecycle: {preStop: {sleep: {seconds: 10}}}
          volumeMounts:
            - {name: tls, mountPath: /etc/roomd/tls}
            - {name: jwt, mountPath: /etc/roomd/jwt}
      volumes:
        - {name: tls, secret: {secretName: gateway-tls}}
        - {name: jwt, secret: {secretName: gateway-jwt}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: gateway}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {role: gateway}}
---
apiVersion: v1
kind: Service
metadata: {name: gateway}
spec:
  selector: {role: gateway}
  type: LoadBalancer
  externalTrafficPolicy: Local
  ports:
    - {name: clients, port: 443, targetPort: clients}
