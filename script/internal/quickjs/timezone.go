package quickjs

import (
	"os"
	"sync"
	"time"

	"modernc.org/libc"
)

// useUTC sets the zone of the engine's C library. In a zone with daylight saving time, the engine converts
// local times wrongly for hours around each change. The library also sets Go's variable, which must stay as it was.
var useUTC = sync.OnceFunc(func() {
	_ = time.Local.String() // Go reads the variable at this first use.
	previous, wasSet := os.LookupEnv("TZ")
	tls := libc.NewTLS()
	defer tls.Close()
	name, _ := libc.CString("TZ") // Only a full heap fails these.
	zone, _ := libc.CString("UTC")
	if libc.Xsetenv(tls, name, zone, 1); wasSet {
		_ = os.Setenv("TZ", previous)
	} else {
		_ = os.Unsetenv("TZ")
	}
})
