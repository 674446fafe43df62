# flags: --server-cpus 0-2 --generator-cpus 3-7 --settle-timeout 3s
# From second 5 to 20, three times the 12,000 studio edits/s that three server cores serve within a p99 of 100 ms.
name: overload-3x
warmup: 1s
duration: 55s
classes:
  - name: board
    rooms: 3000
    edit_rate: 36000
    rate_steps: [0.1667, 1, 1, 1, 0.1667, 0.1667, 0.1667, 0.1667, 0.1667, 0.1667, 0.1667]
    sockets: {min: 1, median: 3, mean: 4.5, max: 500}
    state_size: {median: 10KiB, mean: 100KiB, max: 64MiB}
    idle_share: 0.8
    activity: {median: 1, mean: 3, max: 100}
    edit_size: {min: 100, median: 250, mean: 1KiB, max: 100KiB}
    child_share: 0.2
    cursors_per_edit: 4
    subprotocol_share: 0.5
  - {name: steady, rooms: 300, sockets: 3, edit_rate: 300}
