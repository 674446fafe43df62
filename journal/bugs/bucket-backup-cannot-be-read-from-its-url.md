# A backup was reported as saved, and its URL restored something else or nothing

**Found by.** Model testers, against MinIO.

**How it showed.**

- After `backup URL`, `backup --continuous URL` ran normally, and `restore URL` silently returned the old file.
- `backup --continuous s3:BUCKET/KEY`, the form of rclone and restic, wrote to a local directory of that name.
- With `s3://BUCKET//KEY`, MinIO stored the objects and listed none. Readers said "does not exist", and the backup then called itself damaged.

**Cause.** Nothing checked that an argument names one location, of one kind, for writers and readers alike. Readers preferred a file, and found a directory only by a listing.

**Fix.** Both writers refuse a key that exists as the other kind, or that a server may rewrite. Readers look for the manifest itself, and fail if a key has both kinds.
Text that is meant as a URL is never a local path. Readers still accept every key, because Amazon S3 stores `a//b` as written, and 0.6.0 may have a backup there.
A policy that allows only `KEY/*` denies the check for `KEY`. That counts as no conflict, since refusing would have stopped working backups.

**Cost.** One or two more requests at each command's start.

**Tests.** `TestBucketKeyIsEitherAFileOrAContinuousBackup`, `TestBucketPolicyMayDenyTheKeyOfTheOtherKind`, `TestBucketWritersRefuseKeysThatServersOrShellsChange` and `TestOtherURLIsRefusedAsThePathOfABackup`.
