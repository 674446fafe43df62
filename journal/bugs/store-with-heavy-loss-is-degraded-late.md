# A store with heavy packet loss was degraded late

## Who found it

A simulator test, after an unrelated change to the size of a message.

## How it showed

A store lost a quarter of its packets during a deploy, and was not degraded within 2 s. No socket closed. Without that change, one of ten other seeds also missed the limit.

## Cause

A store that delays handoffs must lose its leaderships within their deadline. Only a standing queue shortened the confirmation of a fault.
The store reported 7 to 18% of loss, but its median link had no delay.

## Fix

A store that reports at least 10% of loss, far above the other nodes, has the shorter confirmation too: two windows.

## Cost

A shorter burst of heavy loss can move a store's leaderships.

## Tests

`TestSaturatedStoreLosesItsLeadershipsDuringADeploy` in `internal/lab/sim`, unchanged.
