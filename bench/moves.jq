# Reduces the output of "roomd bench --json" to one line, for moves.sh.
def format_number: if type == "number" then . * 100 | round / 100 else . end;
def format_ratio(a; b): try (a / b | format_number) catch "inf";
def format_latency: "p50 \(.p50_ms) p99 \(.p99_ms) max \(.max_ms)";
def get_small_rooms: .deliveries_by_room_size[0];

"\(.workload): \([.closes[]?.count] | add // 0) closed; " + (.workload as $name | .figures | (.events[0] // null) as $before |
  if . == null then
    "a promise was violated"
  elif $name == "deploy" or $name == "costly-handlers" or $name == "awake-deploy" then
    .edits_that_met_a_move as $met |
    "\(.moves_per_second | round) moves/s; \($met.count) edits met a move: \($met | format_latency); "
    + "p99 \(format_ratio($met.p99_ms; $before.edits_in_unmoved_rooms.p99_ms))x the usual \($before.edits_in_unmoved_rooms.p99_ms); "
    + "all edits \(.events[1].deliveries | format_latency); pause \(.move_pauses | format_latency)"
  elif $name | startswith("drain") then
    .events[1] as $drain | $drain.edits_in_unmoved_rooms as $unmoved |
    "\($drain.move_count) rooms in \($drain.move_seconds | format_number) s; unmoved rooms \($unmoved | format_latency), "
    + "before \($before.edits_in_unmoved_rooms | format_latency); p99 \(format_ratio($unmoved.p99_ms; $before.edits_in_unmoved_rooms.p99_ms))x; "
    + "\(.edits_that_met_a_move | "\(.count) edits met a move: \(format_latency)")"
  elif $name == "costly-neighbors" or $name == "all-cores" then
    [.classes[] | "\(.name) \(.deliveries | format_latency)"]
    + ["host \(.usage[] | select(.role == "host") | .cores | format_number) cores at \(.edits_per_second | round) edits/s"] | join("; ")
  elif $name == "move-rate" then
    [.events[] | select(.move_count > 0) | .move_count / .move_seconds | round] | "\(join(", ")) moves/s"
  elif $name == "flood" then
    "\(.deliveries_per_second | round) deliveries/s; other rooms \(get_small_rooms | format_latency); "
    + "all gateways \(.usage[] | select(.role == "gateway") | .peak_rss_bytes / 1048576 | round) MiB"
  elif $name | endswith("-move") then
    "pause \(.move_pauses | format_latency); small rooms \(get_small_rooms | format_latency)"
  else
    [.events[] | select(.label | test("^(kill|pause)")) | "\(.label), \(.move_count) rooms moved: edits \(.deliveries | format_latency)"]
    + ["longest pause \(.move_pauses.max_ms)"] | join("; ")
  end)
