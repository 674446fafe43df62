# /etc/roomd/roomd.yaml. Replace ADDRESS and ZONE with this machine's private address and zone.
controllers: [10.0.0.1:8120, 10.0.0.2:8120, 10.0.0.3:8120]
credentials-dir: /etc/roomd/credentials
zone: ZONE

controller:
  listen: ADDRESS:8120
  monitoring-listen: ADDRESS:8220
  data-dir: /var/lib/roomd-state/controller
store:
  listen: ADDRESS:8179
  monitoring-listen: ADDRESS:8279
  data-dir: /var/lib/roomd/store
host:
  listen: ADDRESS:8125
  monitoring-listen: ADDRESS:8225
gateway:
  listen: 0.0.0.0:8443
  advertise: ADDRESS:8443
  monitoring-listen: ADDRESS:8180
  tls-cert-file: /etc/roomd/gateway/tls.crt
  tls-key-file: /etc/roomd/gateway/tls.key
  jwt-secret-file: /etc/roomd/gateway/jwt
