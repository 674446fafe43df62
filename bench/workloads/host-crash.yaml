# flags: --gateway-count 5 --processes 5 --settle-timeout 1s
# Kills a host that has most of 39,000 rooms, because it has not yet shed those of an earlier drain and crash. Run it on four cores.
name: host-crash
warmup: 10s
duration: 20s
classes:
  - {name: board, rooms: 39000, sockets: 2, edit_rate: 1500, idle_share: 0.9, state_size: 2KiB}
schedule:
  - {at: 1s, action: drain, node: host-0, duration: 2s}
  - {at: 1.5s, action: kill, node: host-2, duration: 6s}
  - {at: 16s, action: kill, node: host-1}
