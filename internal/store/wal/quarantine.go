package wal

import "strings"

// IsQuarantineName reports whether name is that of a damaged segment that the log has kept for manual salvage.
func IsQuarantineName(name string) bool { return strings.HasSuffix(name, quarantineSuffix) }
