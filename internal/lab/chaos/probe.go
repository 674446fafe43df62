package chaos

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/mabrook-studio/roomd/internal/lab/probe"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// probeVariable is set in the environment that the nodes of a run inherit.
const probeVariable = "ROOMD_CHAOS_PROBE"

// copyInterval separates the copies of a room of 1 MiB.
const copyInterval = time.Second

// IsProbeRequested reports whether this process is a node of a run, and must serve
// the types of package proberoom. No other may: any client can make such a room fail or delete it.
func IsProbeRequested() bool { return os.Getenv(probeVariable) != "" }

// checkProbeType fails for an application's own binary, which has the command but not its room types.
func (r *run) checkProbeType(ctx context.Context) error {
	gateway := r.cluster.GetManifest().ListNodes(protocol.RoleGateway)[0]
	status, _, err := fetchPage(ctx, "http://"+gateway.Address+"/rooms/probe/check")
	if status == http.StatusNotFound {
		return fmt.Errorf("%s does not serve the room types that chaos needs; use the binary built from cmd/roomd", gateway.Args[0])
	}
	return err
}

func (r *run) startProbe() {
	var addresses []string
	for _, gateway := range r.cluster.GetManifest().ListNodes(protocol.RoleGateway) {
		addresses = append(addresses, gateway.Address)
	}
	r.callOnLoop(func() {
		r.probe, r.messages = probe.Start(r.loop, addresses), probe.StartMessages(r.loop, addresses)
		r.copies = probe.StartCopies(r.loop, addresses, copyInterval)
	})
}

func (r *run) checkProbeDone(context.Context) (err error) {
	r.callOnLoop(func() {
		if !r.probe.IsDone() {
			err = errors.New("the probe of the object model has not finished")
		} else if !r.messages.IsDone() {
			err = errors.New("the check of the messages between rooms has not finished")
		} else if !r.copies.IsDone() {
			err = errors.New("the check of the copies of rooms has not finished")
		}
	})
	return err
}
