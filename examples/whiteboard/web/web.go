// Package web holds the whiteboard's page. It is plain JavaScript modules with no
// build step, and imports the client that "roomd dev" serves.
package web

import "embed"

// Files has index.html at its root.
//
//go:embed *.html *.css *.js
var Files embed.FS
