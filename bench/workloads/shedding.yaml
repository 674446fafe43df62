# Skewed load, and a host that starts empty. "roomd status" shows each host's CPU.
# flags: --host-count 4
name: shedding
duration: 30s
classes:
  - {rooms: 500, sockets: 5, edit_rate: 4000, rank_offset: 2}
schedule:
  - {at: 0s, action: restart, node: host-0}
