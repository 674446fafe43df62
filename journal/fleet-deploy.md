# The full fleet after the work on slow machines

**Question.** The full run of 0.5.0 closed 8,370 sockets in its deploy, nearly all on one starved gateway machine, and 3,798 outside a cut zone.
[Overload levels](slow-gateways.md), the [takeover margin](takeover-margin.md) and the loop period remove those closes in the simulator and on one machine.
Do they on 252 machines, of which some are starved in ways that nobody chose? And where does an edit's time go at that size?
No smaller cluster answers that: a slice has too few machines to contain a starved one of each role, and a sixth of the links.
