# "mass-wake" with one read of 100 KiB per edit, instead of a costly New. It waits until the stores have compacted the initial states.
# flags: --host-flag=--idle-timeout=3s --server-cpus 0-3 --generator-cpus 4-15
name: mass-wake-reads
warmup: 17s
duration: 17s
classes:
  - name: hibernated
    rooms: 6000
    sockets: 1
    state_size: 100KiB
    children: [doc]
    child_share: 1
    gets_per_edit: 1
    edit_rate: 12000
    rate_steps: [0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0]
    edit_size: 128
  - {name: steady, rooms: 50, sockets: 2, edit_rate: 500, edit_size: 128}
schedule:
  - {at: 0s, action: deploy, spares: 1}
