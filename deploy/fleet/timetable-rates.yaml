# Steps of the edit rate in small rooms, for inventory.yaml. timetable.yaml documents the keys.
variables:
  small_rooms: 20000
  peak_rate: 1000000

loads:
  - name: small
    connect: connect-small
    warmup: 2s
    from: rate-5
    through: rate-100
    flags: --workload=bench/workloads/fleet-steps.yaml --rooms=${small_rooms} --rate=${peak_rate}

probe: {from: idle, through: rate-100}

phases:
  - {name: start, duration: 2s}
  - {name: idle, duration: 3s}
  - {name: connect-small, duration: 9s}
  - {name: rate-5, duration: 6s} # Percent of peak_rate.
  - {name: rate-10, duration: 6s}
  - {name: rate-25, duration: 6s}
  - {name: rate-50, duration: 6s}
  - {name: rate-100, duration: 6s}
  - {name: read-small, duration: 4s}
