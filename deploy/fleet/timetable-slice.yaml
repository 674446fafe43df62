# Deploys, bandwidth faults and a zone cut, for inventory-slice.yaml. timetable.yaml documents the keys.
variables:
  rooms: 79000
  edit_rate: 4400
  busy_rooms: 2
  busy_rate: 400
  move_rate: 2000
  max_unavailable: 20
  host_machine: 10
  store_machine: 3
  deploy_machine: 7 # The host machine that is capped during the second deploy.
  host_mbit: 30     # The report shows what the capped machines use without a cap.
  store_mbit: 20
  isolated_zone: c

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

deploys:
  - from: deploy
    through: deploy
    min_move_rate: ${move_rate}
    flags: --duration=35s --max-unavailable=${max_unavailable} --timeout=1m
  - from: redeploy
    through: redeploy-uncapped
    min_move_rate: ${move_rate}
    flags: --duration=35s --max-unavailable=${max_unavailable} --timeout=1m

zone_cut: {zone: "${isolated_zone}", from: zone-cut, heal: healed}

phases:
  - {name: start, duration: 2s}
  - {name: connect, duration: 36s}
  - {name: connect-busy, duration: 12s}
  - {name: steady, duration: 15s}
  - {name: deploy, duration: 45s}

  - name: host-capped
    duration: 5s
    faults: ["bandwidth ${host_machine} ${host_mbit}"]
    slow_machines: &host
      - ${host_machine}
  - {name: host-capped+5s, duration: 20s, slow_machines: *host}
  - {name: host-uncapped, duration: 10s, faults: ["bandwidth ${host_machine} unlimited"]}

  - name: store-capped
    duration: 5s
    faults: ["bandwidth ${store_machine} ${store_mbit}"]
    slow_machines: &store
      - ${store_machine}
  - {name: store-capped+5s, duration: 20s, slow_machines: *store}
  - {name: store-uncapped, duration: 10s, faults: ["bandwidth ${store_machine} unlimited"]}

  - {name: redeploy, duration: 5s}
  - name: redeploy-capped
    duration: 5s
    faults: ["bandwidth ${deploy_machine} ${host_mbit}"]
    slow_machines: &deploy
      - ${deploy_machine}
  - {name: redeploy-capped+5s, duration: 20s, slow_machines: *deploy}
  - {name: redeploy-uncapped, duration: 15s, faults: ["bandwidth ${deploy_machine} unlimited"]}
  - {name: before-cut, duration: 10s}

  - {name: zone-cut, duration: 10s, closes: any, faults: ["isolate ${isolated_zone}"]}
  - {name: healed, duration: 10s, closes: any, faults: [heal]}
  - {name: healed+10s, duration: 10s, closes: earlier}
  - {name: healed+20s, duration: 10s, closes: earlier}
  - {name: healed+30s, duration: 10s, closes: earlier}
  - {name: recovered, duration: 5s, jobs: [check-network]}
  - {name: final-read, duration: 10s}
