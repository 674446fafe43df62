# The restart of a type's only host gave its clients 1008

**Found by.** An independent tester of the core, a model, on real processes.

**Symptom.** While the one host with a new room type restarted, its clients got `unknown room type`, and stopped.

**Cause.** A permanent refusal needs a permanent cause. The gateway knew only the types of its current view.

**Fix.** The view lists every type that a host has had within 10 minutes, and the controllers store that list. Only a type outside it is refused permanently.
The first fix, a gateway's own memory of 10 minutes, missed gateways that started during the outage. It remains for controllers of earlier releases.
The second never dropped a type, so clients of a removed one retried forever. The active controller now measures the absence, from the start of its term at the earliest.

**Cost.** Nothing tells a removed type from an outage, so its clients get 503 or 504 for 10 minutes, and those of a longer outage get 1008 or 404. An earlier controller that becomes active drops the list.

**Tests.** `TestTypeWhoseOnlyHostIsDownIsNeverRefusedPermanently`, `TestRemovedTypeBecomesUnknownAfterItsRetention`, and for earlier controllers `TestTypeIsUnknownOnlyLongAfterItsLastHostLeft`.
