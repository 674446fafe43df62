//go:build roomd_unsafe

package safeguard

import "os"

// IsRemoved reports whether the environment variable ROOMD_REMOVE_SAFEGUARD equals name.
func IsRemoved(name Name) bool { return os.Getenv("ROOMD_REMOVE_SAFEGUARD") == string(name) }
