# The handlers of 200 rooms need three times the CPU time that four server cores leave to them.
# flags: --server-cpus 0-3 --generator-cpus 4-15 --settle-timeout 15s
name: overload-handlers
warmup: 1s
duration: 12s
classes:
  - {name: busy, rooms: 200, sockets: 2, edit_rate: 22000, rank_offset: 10, edit_size: 128, cpu: {edit: 400us}}
  - {name: steady, rooms: 300, sockets: 5, edit_rate: 300, rank_offset: 10, edit_size: 128}
