// Command roomd is the roomd runtime with the whiteboard as its application.
package main

import (
	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/examples/whiteboard"
)

func main() {
	roomd.Main(whiteboard.Type)
}
