# Three defaults of a gateway

**Problem.** A review of the manual's caveats, by a model, found three settings whose default in 0.6.0 was the unsafe value. Each had a warning instead.

| Default in 0.6.0 | Consequence | Now |
|---|---|---|
| Compression on | A snapshot with a secret and another user's text was open to BREACH. Netty's default client, which worked with 0.5.0, could not connect. Node's WebSocket lost its last messages if its `User-Agent` was changed. Safari was never tested. | `--compression` |
| A socket that cannot be asked for a token outlives its token | Any client kept its access indefinitely, by omitting `refresh`. | It closes, unless `--close-expired-sockets=false` |
| A gateway on loopback admits anonymous clients | Behind a reverse proxy, every room was public. | A key or `--allow-anonymous` |

**Costs.** Without the flag, a board of JSON takes [about four times](compression.md) the bandwidth of 0.6.0, as in 0.5.0.
Every socket with a token now has a timer and a record of 104 bytes. A client that cannot be asked reconnects once per token.

## Compression per gateway

A setting per room type would be more precise against BREACH. But the clients that fail are a property of a deployment, and a shared Hocuspocus connection negotiates before it names a document.

`--disable-compression` is gone rather than ignored. Each release refuses the other's flag and ignores the other's environment variable, so the variables are the path that allows a rollback.

## How `dev` admits anonymous clients

| Option | Verdict |
|---|---|
| `dev` always passes `--allow-anonymous` | With a key, that makes tokens optional, so a test of access rules would pass wrongly. |
| A hidden flag for the old rule | The launcher also runs earlier releases, in upgrade tests and benchmarks, and they would refuse it. |
| An environment variable | `args` in `cluster.json` must start a node without `dev`. |
| `dev` resolves the gateway's settings, and passes the flag if they have no key and no remote clients | Chosen. It uses the gateway's own parser, so it sees the environment and the configuration file too. |
