# A room with 64 MiB of state moves ten times.
# flags: --host-count 2 --controller-flag=--disable-load-shedding
name: large-room-move
warmup: 1s
duration: 8s
classes:
  - {rooms: 1, sockets: 2, state_size: 64MiB, edit_rate: 500}
schedule:
  - {at: 2s, action: move, rooms: 10, rate: 2}
