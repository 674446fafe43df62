# A gateway forgot a type's settings while the type had no host

**Found by.** A model tester, on real processes.

**Symptom.** During an outage of the only host, with `--allow-anonymous`, Hocuspocus providers with a revoked, an expired or a viewer's token were admitted as anonymous editors.
A valid request of 2 MiB got the permanent 413, an oversized one was admitted, and an upgrade lost its subprotocol.

**Cause.** Each view reset the settings of such a type, except for the fields that earlier bugs had concerned. Admission then used the defaults.

**Fix.** A gateway keeps all of them. If it has never seen any, as after a start during the outage, it answers 503. A type that only canary hosts have never had
settings at all, and now gets theirs. Keeping the settings in the view was rejected: it needs a new format, and the request could still only wait for a host.

**Cost.** Such a gateway refuses at once, where a request used to wait up to 2 s for a host.

**Tests.** internal/gateway/roomtypes_test.go, `TestTypeThatOnlyCanariesHaveGetsTheirSettings`.
