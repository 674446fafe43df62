# A slice of the full fleet: 42 four-core machines with 54 hosts. Each host has as many rooms
# and gateways (180) as in inventory.yaml, which documents the keys.
address: "rooms-{index}.internal"
listen: 0.0.0.0
credentials_dir: bin/credentials
flags:
  gateway: [--allow-anonymous]
  generator: [--loops=1]
groups:
  - {machines: 0-1, zones: [a], processes: {store: 2}}
  - {machines: 0, processes: {controller: 1}}
  - {machines: 2-3, zones: [b], processes: {store: 2}}
  - {machines: 2, processes: {controller: 1}}
  - {machines: 4-5, zones: [c], processes: {store: 2}}
  - {machines: 4, processes: {controller: 1}}
  - {machines: 6-8, zones: [a], processes: {host: 6}}
  - {machines: 9-11, zones: [b], processes: {host: 6}}
  - {machines: 12-14, zones: [c], processes: {host: 6}}
  - {machines: 15-19, zones: [a], processes: {gateway: 12}}
  - {machines: 20-24, zones: [b], processes: {gateway: 12}}
  - {machines: 25-29, zones: [c], processes: {gateway: 12}}
  - {machines: 30-33, zones: [a], processes: {generator: 3}}
  - {machines: 34-37, zones: [b], processes: {generator: 3}}
  - {machines: 38-41, zones: [c], processes: {generator: 3}}
