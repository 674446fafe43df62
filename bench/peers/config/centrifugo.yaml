http_server: {address: 127.0.0.1}
log: {level: warn}
usage_stats: {disabled: true}
engine: {type: redis}
client: {insecure: true} # no tokens; any client may subscribe and publish
websocket: {use_write_buffer_pool: true, read_buffer_size: 512}
channel:
  without_namespace: {history_size: 1000, history_ttl: 1h}
