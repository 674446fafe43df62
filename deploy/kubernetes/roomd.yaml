# A change to this file restarts every role, gateways included. To change one role, edit its args.
controllers: [controller-0.controller:8120, controller-1.controller:8120, controller-2.controller:8120]
credentials-dir: /etc/roomd/credentials
listen: 0.0.0.0:8120
monitoring-listen: 0.0.0.0:9100
log-format: json

store:
  data-dir: /var/lib/roomd/store
gateway:
  listen: 0.0.0.0:8443
  tls-cert-file: /etc/roomd/tls/tls.crt
  tls-key-file: /etc/roomd/tls/tls.key
  jwt-secret-file: /etc/roomd/jwt/jwt-secret
