# Each kind of fault of timetable-slice.yaml once, in 60% of its time. timetable.yaml documents the keys.
variables:
  rooms: 79000
  edit_rate: 4400
  busy_rooms: 2
  busy_rate: 400
  move_rate: 2000

loads:
  - name: board
    connect: connect
    warmup: 5s
    from: connect-busy
    through: healed+20s
    flags: --workload=bench/workloads/fleet.yaml --only-class --class=board --rooms=${rooms} --rate=${edit_rate}
  - name: busy
    connect: connect-busy
    warmup: 2s
    from: steady
    through: healed+20s
    flags: --workload=bench/workloads/fleet.yaml --only-class --class=hot --rooms=${busy_rooms} --rate=${busy_rate}

probe: {from: connect-busy, through: healed+20s}

deploys:
  - from: deploy
    through: deploy-uncapped
    min_move_rate: ${move_rate}
    flags: --duration=35s --max-unavailable=20 --timeout=1m

zone_cut: {zone: c, from: zone-cut, heal: healed}

phases:
  - {name: start, duration: 2s}
  - {name: connect, duration: 36s}
  - {name: connect-busy, duration: 12s}
  - {name: steady, duration: 5s}
  - {name: store-capped, duration: 5s, slow_machines: [3], faults: [bandwidth 3 20]}
  - {name: store-capped+5s, duration: 10s, slow_machines: [3]}
  - {name: deploy, duration: 5s, faults: [bandwidth 3 unlimited]}
  - {name: deploy-capped, duration: 5s, slow_machines: [7], faults: [bandwidth 7 30]}
  - {name: deploy-capped+5s, duration: 10s, slow_machines: [7]}
  - {name: deploy-uncapped, duration: 25s, faults: [bandwidth 7 unlimited]}
  - {name: before-cut, duration: 10s}
  - {name: zone-cut, duration: 10s, closes: any, faults: [isolate c]}
  - {name: healed, duration: 10s, closes: any, faults: [heal]}
  - {name: healed+10s, duration: 10s, closes: earlier}
  - {name: healed+20s, duration: 10s, closes: earlier, jobs: [check-network]}
  - {name: final-read, duration: 10s}
