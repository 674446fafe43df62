# A host's shutdown closed downloading sockets

## Who found it

Independent testers, which were models, in the areas core and clients.

## How it showed

A host got SIGTERM while clients steadily read large frames. It exited after about 5 s, and their sockets closed with 1013.

## Cause

A transfer that makes progress must not be cut off. A host without rooms waited a fixed 5 s for its blobs.

## Fix

It waits until they are released, or until no client has made progress for `--shutdown-timeout`. A gateway also reports progress in the output that precedes a blob.
The wait ends after 10 minutes, so that one client cannot prevent a deploy.

## Cost

A shutdown can take that much longer. A host without rooms does not delay the drains of others.

## Tests

`TestShutdownWaitsForADownloadWhileItMakesProgress` in `internal/host`.
`TestShutdownWaitsForADownloadOfOverTenMinutes` shows the end of the wait as an expected failure.
