# One slow machine after another, for inventory-slice.yaml. timetable.yaml documents the keys.
# Without a fault, a host machine sends about 74 Mbit/s, and a store machine 47.
variables:
  rooms: 79000
  edit_rate: 4400
  busy_rooms: 2
  busy_rate: 400

loads:
  - name: board
    connect: connect
    warmup: 5s
    from: connect-busy
    through: recovered
    flags: --workload=bench/workloads/fleet.yaml --only-class --class=board --rooms=${rooms} --rate=${edit_rate}
  - name: busy
    connect: connect-busy
    warmup: 2s
    from: steady
    through: recovered
    flags: --workload=bench/workloads/fleet.yaml --only-class --class=hot --rooms=${busy_rooms} --rate=${busy_rate}

probe: {from: connect-busy, through: recovered}

phases:
  - {name: start, duration: 2s}
  - {name: connect, duration: 36s}
  - {name: connect-busy, duration: 12s}
  - {name: steady, duration: 15s}

  - {name: host-delay, duration: 5s, slow_machines: [6], faults: [delay 6 40]}
  - {name: host-delay+5s, duration: 10s, slow_machines: [6]}
  - {name: host-delay-ended, duration: 10s, faults: [delay 6 0]}

  - {name: store-delay, duration: 5s, slow_machines: [1], faults: [delay 1 40]}
  - {name: store-delay+5s, duration: 10s, slow_machines: [1]}
  - {name: store-delay-ended, duration: 10s, faults: [delay 1 0]}

  - {name: host-loss, duration: 5s, slow_machines: [9], faults: [loss 9 5]}
  - {name: host-loss+5s, duration: 10s, slow_machines: [9]}
  - {name: host-loss-ended, duration: 10s, faults: [loss 9 0]}

  - {name: store-loss, duration: 5s, slow_machines: [3], faults: [loss 3 5]}
  - {name: store-loss+5s, duration: 10s, slow_machines: [3]}
  - {name: store-loss-ended, duration: 10s, faults: [loss 3 0]}

  - {name: host-cpu, duration: 5s, slow_machines: [12], faults: [cpu-percent 12 10]}
  - {name: host-cpu+5s, duration: 10s, slow_machines: [12]}
  - {name: host-cpu-ended, duration: 10s, faults: [cpu-percent 12 100]}

  - {name: store-syncs, duration: 5s, slow_machines: [5], faults: [sync-delay 5 50]}
  - {name: store-syncs+5s, duration: 10s, slow_machines: [5]}
  - {name: store-syncs-ended, duration: 10s, faults: [sync-delay 5 0]}

  - {name: host-60%, duration: 5s, slow_machines: [7], faults: [bandwidth 7 45]}
  - {name: host-60%+5s, duration: 10s, slow_machines: [7]}
  - {name: host-60%-ended, duration: 10s, faults: [bandwidth 7 unlimited]}

  - {name: store-cpu, duration: 5s, slow_machines: [1], faults: [cpu-percent 1 10]}
  - {name: store-cpu+5s, duration: 10s, slow_machines: [1]}
  - {name: store-cpu-ended, duration: 10s, faults: [cpu-percent 1 100]}

  - {name: host-90%, duration: 5s, slow_machines: [10], faults: [bandwidth 10 66]}
  - {name: host-90%+5s, duration: 10s, slow_machines: [10]}
  - {name: host-90%-ended, duration: 10s, faults: [bandwidth 10 unlimited]}

  - {name: store-60%, duration: 5s, slow_machines: [3], faults: [bandwidth 3 28]}
  - {name: store-60%+5s, duration: 10s, slow_machines: [3]}
  - {name: store-60%-ended, duration: 10s, faults: [bandwidth 3 unlimited]}

  - {name: host-30%, duration: 5s, slow_machines: [13], faults: [bandwidth 13 22]}
  - {name: host-30%+5s, duration: 10s, slow_machines: [13]}
  - {name: host-30%-ended, duration: 10s, faults: [bandwidth 13 unlimited]}

  - {name: store-90%, duration: 5s, slow_machines: [5], faults: [bandwidth 5 42]}
  - {name: store-90%+5s, duration: 10s, slow_machines: [5]}
  - {name: store-90%-ended, duration: 10s, faults: [bandwidth 5 unlimited]}

  - {name: recovered, duration: 5s, jobs: [check-network]}
  - {name: final-read, duration: 10s}
