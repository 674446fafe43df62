# The full run, for inventory.yaml. --set scales it.
variables:
  rooms: 450000
  edit_rate: 25000
  busy_rooms: 10
  busy_rate: 2000
  connect_duration: 60s
  move_rate: 2000
  deploy_duration: 225s  # rooms / move_rate
  restart_duration: 215s # The last host needs the rest of deploy_duration.
  max_unavailable: 30
  stopped_host: host-40-0
  degraded_host_machine: 57
  degraded_store_machine: 4
  rebooted_store_machine: 16
  lost_gateway_machine: 179
  isolated_zone: c

# A load's generators start with the phase "connect", and measure from the start of "from" to the end of "through".
# They then read every room.
loads:
  - name: board
    connect: connect
    warmup: 5s
    from: steady
    through: recovered
    flags: --workload=bench/workloads/fleet.yaml --only-class --class=board --rooms=${rooms} --rate=${edit_rate}
  - name: busy
    connect: connect-busy
    warmup: 2s
    from: steady-busy
    through: recovered
    flags: --workload=bench/workloads/fleet.yaml --only-class --class=hot --rooms=${busy_rooms} --rate=${busy_rate}

probe: {from: connect, through: after-deploy}

# "rolling-restart" starts with "from". Every host must have restarted by the end of "through",
# and the moves of those phases, divided by the deploy's seconds, must reach min_move_rate.
deploys:
  - from: deploy
    through: deploy
    min_move_rate: ${move_rate}
    flags: --duration=${restart_duration} --max-unavailable=${max_unavailable} --timeout=1m

# From the start of "from", no socket with both ends outside the zone may close. "check-network" starts
# with "heal". Within 20 s of its success on every machine, 99.9% of each load's clients must be served.
zone_cut: {zone: "${isolated_zone}", from: zone-cut, heal: healed}

# Every machine starts the jobs of a phase when it begins. {end} is the time at which it ends.
# Faults are for the tool that controls the machines; "fleet faults" lists them.
# The network floor of a phase omits its slow_machines.
# No socket may close, except that with "closes: earlier" clients may notice sockets that are gone, and with
# "closes: any" gateways may also close some.
phases:
  - {name: start, duration: 2s}
  - {name: connect, duration: "${connect_duration}"}
  - {name: steady, duration: 6s}
  - {name: connect-busy, duration: 15s}
  - {name: steady-busy, duration: 10s}
  - {name: deploy, duration: "${deploy_duration}"}
  - {name: after-deploy, duration: 8s}
  - {name: host-stopped, duration: 10s, jobs: ["signal STOP --id=${stopped_host}"]}
  - {name: host-resumed, duration: 5s, jobs: ["signal CONT --id=${stopped_host}"]}
  - {name: delay-begins, duration: 5s, faults: ["delay ${degraded_host_machine} 40", "delay ${degraded_store_machine} 40"]}
  - {name: degraded, duration: 10s}
  - {name: delay-ended, duration: 4s, faults: ["delay ${degraded_host_machine} 0", "delay ${degraded_store_machine} 0"]}
  - {name: power-loss, duration: 5s, faults: ["power-off ${rebooted_store_machine}"]}
  - {name: store-boots, duration: 8s, faults: ["power-on ${rebooted_store_machine}"], jobs: [check-network]}
  - {name: controller-killed, duration: 6s, jobs: [stop --kill --role=controller --active-controller]}
  - name: gateway-lost # Longer than the controllers' --gateway-timeout.
    duration: 35s
    closes: earlier
    faults: ["power-off ${lost_gateway_machine}"]
    jobs: [start --role=controller]
  - {name: zone-cut, duration: 10s, closes: any, faults: ["isolate ${isolated_zone}"]}
  - {name: healed, duration: 10s, closes: any, faults: [heal]}
  - {name: healed+10s, duration: 10s, closes: earlier}
  - {name: healed+20s, duration: 10s, closes: earlier}
  - {name: healed+30s, duration: 10s, closes: earlier}
  - {name: recovered, duration: 5s, jobs: [check-network]}
  - {name: final-read, duration: 10s}
