package evidence

import "github.com/mabrook-studio/roomd/internal/app"

// sampleThreads returns the zero sample, because macOS shows the threads of a process only through Mach calls.
func sampleThreads(int) app.CPUSample { return app.CPUSample{} }
