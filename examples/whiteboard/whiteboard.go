// Package whiteboard is a shared whiteboard.
package whiteboard

import "github.com/mabrook-studio/roomd"

// Type is the room type "whiteboard".
var Type = &roomd.Type{Name: "whiteboard"}
