# The restart of a type's only host gave its clients 1008

**Found by.** An independent tester of the core, a model, on real processes.

**Symptom.** While the one host with a new room type restarted, its clients got `unknown room type`, and stopped.

**Cause.** A permanent refusal needs a permanent cause. The gateway knew only the types of its current view.

**Fix.** A type stays known for 10 minutes after its last host has left. **Still open:** a gateway that starts during the outage has never seen the
type, and no gateway can tell a longer outage from the type's removal.

**Cost.** Clients of a removed type get 503 or 504 for 10 minutes, before 1008 or 404.

**Test.** `TestTypeIsUnknownOnlyLongAfterItsLastHostLeft`.
