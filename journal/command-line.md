# The command line, the launcher and the multi-process tests

## One definition per setting

Each setting must come from a flag, the environment or a file, with an error that names the key.

| Option | Assessment |
|---|---|
| A struct per role, decoded from YAML, beside the flags | Not built: two definitions and two parsers per setting. |
| Feed variables and YAML scalars to the flags' own parsers | Chosen. A new flag gets all three sources, and an error carries file, line and key. |

A sample file was rewritten in 32 ways that editors and people produce. 23 gave the same settings, 2 had lost keys and
gave their defaults, and 7 were refused; none was misread. Three refusals named the flag and not the file's line, because
`log-format` was validated after parsing. Choices are now a flag type, which also accepts `JSON`.

The size library ignores commas, so it reads `1,5GiB` as 15 GiB. Sizes with a comma are refused.

## Stopping a local cluster

SIGTERM to every node does not suit a whole cluster: the last host has nowhere to move its rooms and waits for its
25 s timeout. `dev` gives the gateways one second to send Close frames and then kills every node. Acknowledged writes are
already on disk, so each restart of `dev` exercises crash recovery.

- `go run` does not forward SIGTERM, and can delete the executable that `cluster.json` names. When its parent is `go`,
  `dev` watches the parent and runs the nodes from a copy in the data directory.
- `timeout` signals both the process and its group. Two signals within 100 ms therefore count as one.
- A pipe from the launcher would end orphans on macOS too, but a node's command line must work without the launcher.
  Linux's parent-death signal needs nothing from the node.

## Credentials

A certificate per node would allow revoking one node, but needs an issuing step for each of 300 hosts and a stored
authority key. One shared certificate with a fixed name needs neither. The costs: every holder is an administrator, and
revocation is a rotation of the whole cluster.

## Tests

Building `cmd/roomd` in `TestMain` would hide the product's sources from the test cache and need its own `-race` switch.
The test binary executes itself as roomd instead.

| Bug | Found by |
|---|---|
| A node with a foreign certificate logged nothing for a minute. Nodes now log why they are not ready. | The link TLS test, waiting for that line |
| A plaintext command against a TLS cluster reported only `EOF`. | The same test |
| `force-recover` was accepted for a healthy shard whose leader the controller had not heard of yet. | The force-recover test, once in five runs under `-race` on two cores |
