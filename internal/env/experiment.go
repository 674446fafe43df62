package env

import "os"

// Experiment selects one of the variants that journal/fleet-packets.md compares.
var Experiment = os.Getenv("PACKET_EXPERIMENT")
