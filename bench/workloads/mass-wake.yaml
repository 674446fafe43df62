# 6,000 rooms with a costly New move, hibernate, and then get 12,000 edits within one second.
# flags: --host-flag=--idle-timeout=3s --server-cpus 0-3 --generator-cpus 4-15
name: mass-wake
warmup: 1s
duration: 17s
classes:
  - name: hibernated
    rooms: 6000
    sockets: 1
    cpu: {new: 2ms}
    edit_rate: 12000
    rate_steps: [0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0]
    edit_size: 128
  - {name: steady, rooms: 50, sockets: 2, edit_rate: 500, edit_size: 128}
schedule:
  - {at: 0s, action: deploy, spares: 1}
