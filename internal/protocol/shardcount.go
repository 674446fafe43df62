package protocol

// MaxDataShardCount is the most data shards that a cluster of any release can have.
const MaxDataShardCount = 4096
