# Placement during a deploy

## Problem

With equal weights, a draining host sends most rooms to hosts that drain later. Rooms move
repeatedly, and the last hosts to drain collect up to twice their share.

## Options

- **Equal weights.** Measured below.
- **Only upgraded hosts, equally.** Not built: the first of N hosts would receive
  1 + 1/2 + ... + 1/N shares.
- **Fill the emptiest upgraded hosts to a common level,** at most 1.15 times the mean, and
  spread the rest. Chosen. Other hosts keep their weight, so a delta lists only the preferred
  ones. It needs no record of a deploy: "upgraded" means that the host joined after the
  draining one, and runs another build if any such host does.

## Measurements

Real controllers and placement, simulated hosts with 1,000 rooms each, restarted in random
order (`TestRollingDeployMovesEachRoomAboutOnce`, `BenchmarkRollingDeploy`). Each cell is moves
per room, and the fullest host relative to the initial mean. Ranges cover 12 seeds.

| Hosts | Spares | At once | Equal weights | Filling |
|---|---|---|---|---|
| 3 | 1 | 1 | 1.26, 1.49 | 1.00, 1.02-1.04 |
| 12 | 1 | 1 | 1.42, 1.84 | 1.00, 1.05-1.08 |
| 12 | 4 | 4 | 1.25, 1.58 | 1.00, 1.05-1.09 |
| 20 | 0 | 1 | 1.49, 1.98 | 1.05, 1.10-1.15 |
| 300 | 1 | 1 | | 1.00, 1.08 |
| 300 | 30 | 30 | | 1.00, 1.08 |
| 300 | 0 | 30 | | 1.10, 1.19 |

One further run of the 20-host case, with different controller timing, peaked at 1.26. The
cause was not established; room counts are up to 200 ms old, a fifth of a simulated drain.

300 hosts take 75 views in batches of 30, and 1,386 one at a time, of which 900 are changes of
membership. The guess that the rest were rounding differences was wrong: ignoring changes of
weight below 5% gave 1,404 views, and was reverted.

Placement groups hosts by weight and takes one logarithm per group. For 300 hosts it takes
0.6 us with one weight, and 5.3 us with 300 distinct ones (`BenchmarkPlaceRoom`).
