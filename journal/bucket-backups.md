# Backups in object storage

**Problem.** A continuous backup needed a disk that survives the cluster. Its format is already immutable segments and one manifest, but it relied on
four things that a bucket lacks: a lock, a rename, files that stay readable after their deletion, and free requests.

## Options

- **A local directory that is mirrored to the bucket** changes the least code. It needs a disk as large as the backup, a restart on a new machine must first download everything,
  and `import` of one room would download all rooms. Not built.
- **One interface with two implementations** (`location`) was chosen. The merges, erasures and checks exist once, and `storagePolicy` has what differs.
- **The library** is the AWS SDK, because "the usual credentials" are those of its chain: profiles, SSO and the roles of pods. minio-go was not tried. The binary has 64.5 MB with it, against the 49.6 MB of 0.5.0.

## What replaces each assumption

| On a disk | In a bucket | S3's documentation |
|---|---|---|
| Rename of the manifest | A PUT with `If-Match` | A PUT is atomic. A failed condition is 412, a deleted object 404, and a concurrent write 409, which is retried. |
| The lock | The same condition. A new writer first replaces the manifest, and only then deletes unlisted segments. | |
| Unique names of segments | `If-None-Match: *`, also at the end of a multipart upload | After a 409 there, the upload must start again, so the snapshot or the command fails |
| A `stat` of each segment | One listing per minute, of segments that were committed before it | Listings are strongly consistent, and have 1,000 keys per page |
| Open files outlive their deletion | A merge's inputs are deleted after an hour | |

**A lost answer** makes the retry of a conditional write fail against the write itself. Each writer therefore puts a random ID into the object's metadata, and reads it back after a failure.
The tests lose the first answer of every request, and half of each download. The SDK does not retry a download that fails in its body, so one loop of ours does all retries.

**A second writer takes over** instead of being refused. A refusal needs a lease, and a restarted backup would have to wait for it, which is a gap in the backup.

**Requests.** With a segment per shard every 2 s and two saves per second, 144 shards would make 74 PUTs per second. Snapshots of up to 1 MiB now wait in memory, and each save merges them into one object.
That is one PUT per second, and adds up to 1.5 s to the lag. These figures are computed. In an outage, snapshots stop at 64 MiB of such buffers.

**Parts.** The SDK's uploader has one part size, and an upload at most 10,000 parts. 8 MiB would limit a file to 78 GiB, and 64 MiB would need gigabytes for the concurrent bases of a large cluster.
Parts therefore start at 8 MiB, and double after every 1,000.

## Superseded writers

A writer can upload one segment after its successor has started. At first `erase` missed that object, and left the erased value in the bucket after 3 of 3 takeovers from a paused writer.
It now lists the bucket, and so does the successor every minute, because the paused writer may resume only after the `erase`.

That writer also renews its leases until its next save fails. To a store, this looks like a backup on a copy of the directory, so `erase` reported a stopped backup for 7 days.
Only the writer knows the difference, so it now tells the stores before it exits. One that is killed first is still reported.
Deriving the process ID from the bucket's URL was rejected: two servers can have the same URL, and a copy would then answer for the original.

## Downloads

A tester restored 185 MB from 75 segments in 63 s, with 40 ms per request. Each segment cost four serial requests for its footer and index, and its downloads then grew from 128 KiB, one at a time.
A reader now keeps a file's last 128 KiB, fetches the footers and first blocks of all segments concurrently, and reads up to 6 MiB ahead. These were measured only together,
with 14 listed segments and 129 MB of live data, MinIO behind a proxy that adds 40 ms, alternately, on 3 CPUs of a shared machine:

| Command | Before | After |
|---|---|---|
| `check-backup` | 9.6, 10.6, 10.5 s | 2.2, 2.1, 2.4 s |
| `restore --overwrite --max-rate 0` | 15.7, 18.1, 15.6 s | 7.8, 5.6, 8.3 s |

`restore` still reads everything twice, because it verifies a backup before it changes a room.

## Not done

Nothing has run against Amazon S3 itself. Parts upload one at a time.
