# The full fleet: 252 four-core machines with 306 hosts and 180 gateways, for 2 million sockets.
# {index} stands for a machine's index.
address: "rooms-{index}.internal" # The name or IP address that other machines dial.
listen: 0.0.0.0                   # Default: the address.
monitoring_listen: 127.0.0.1      # The default.
# Gateways listen from the base port upward, controllers from +100, hosts from +200 and
# stores from +300. The probe listens on +400. A node's monitoring port is its port + 500.
base_port: 8000                   # The default.
credentials_dir: bin/credentials
gateway_url: "ws://{address}"     # The default. What generators dial.

flags: # By role.
  gateway: [--allow-anonymous]
  generator: [--loops=1]

# Ranges may overlap: processes add up, and the last zone or address applies. A process's
# ID is ROLE-MACHINE-SLOT, as in host-40-1. A group can have its own address, and several
# zones, which are assigned in rotation.
groups:
  - {machines: 0-2, zones: [a, b, c], processes: {controller: 1}}
  - {machines: 3-14, zones: [a], processes: {store: 1}}
  - {machines: 15-26, zones: [b], processes: {store: 1}}
  - {machines: 27-38, zones: [c], processes: {store: 1}}
  - {machines: 39-55, zones: [a], processes: {host: 6}}
  - {machines: 56-72, zones: [b], processes: {host: 6}}
  - {machines: 73-89, zones: [c], processes: {host: 6}}
  - {machines: 90-119, zones: [a], processes: {gateway: 2}}
  - {machines: 120-149, zones: [b], processes: {gateway: 2}}
  - {machines: 150-179, zones: [c], processes: {gateway: 2}}
  - {machines: 180-203, zones: [a], processes: {generator: 3}}
  - {machines: 204-227, zones: [b], processes: {generator: 3}}
  - {machines: 228-251, zones: [c], processes: {generator: 3}}
