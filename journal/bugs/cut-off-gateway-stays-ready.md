# A gateway that was cut off stayed ready

**Found by** an independent tester, a model, in the area of upgrades.

## How it showed

45 s after a gateway lost all other nodes, its `/readyz` answered 200 and every request got 504, so a load balancer kept using it.

## Cause

Readiness depended only on the last view that the gateway had received, which never changes in a partition.

## Fix

A gateway is unready after 8 s without an answer from any controller or host. After 2 s of silence it dials random hosts until one completes a
handshake, so the loss of the controllers alone changes nothing.

The workers' links are not enough evidence: an idle one is silent for 10 s, and is not redialed. Their messages do count. A first version ignored
them, so a gateway with a saturated network added probes to it, and closed 2,074 sockets in the simulator.

## Cost

While no controller answers, each idle gateway makes one handshake per 2 s, or four attempts per second if those fail.

## Test

`TestGatewayIsUnreadyOnlyWithoutBothControllersAndHosts`.
