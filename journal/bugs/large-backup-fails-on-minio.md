# A file above 23.4 GiB could not be written to MinIO over HTTPS

**Found by.** A model tester, which wrote a backup of 25 GB.

**How it showed.** The upload of part 2,001 failed with "chunk too big".

**Cause.** That is the first part of 32 MiB. Over TLS the SDK sends its checksum as a trailer, with the whole part as one chunk, and MinIO accepts chunks of up to 16 MiB.

**Fix.** The part is in memory, so roomd computes its CRC-32 and sends it as a header. There are then no chunks.

**Test.** `TestUploadOverTLSUsesNeitherHTTP2NorChunks`. The run with 25 GB was not repeated.
