# An expired gateway certificate replaced a valid one

**Found by.** An independent tester of the known bugs, a model, on real processes.

**Symptom.** The gateway logged a successful reload, and new clients failed their handshakes.

**Cause.** A reload must accept exactly the files that would work. The validity period was logged and not checked.

**Fix.** A certificate outside its validity period is an invalid file. It is parsed again at each poll, so one that is not valid yet is loaded when it
becomes valid.

**Cost.** A gateway does not start with such a certificate.

**Test.** `TestExpiredServerCertificateIsNotReloaded`.
