// Command copies measures CopyTo and RestoreFrom on a temporary local cluster.
//
//	go run ./bench/copies -size-mib 64
//
// Each round fills a new room with random values, and times its edits: first alone, then during a CopyTo, and then
// while the copy restores itself from that room. A copy that differs from its source ends the command with status 1.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/sync/errgroup"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/wsdial"
)

// idleDuration is the length of the phase without a copy.
const idleDuration = 3 * time.Second

var (
	sizeMiB    = flag.Int("size-mib", 64, "size of the source's values")
	valueSize  = flag.Int("value-size", 1024, "bytes per value")
	editRate   = flag.Float64("rate", 500, "edits per second in the source")
	roundCount = flag.Int("rounds", 3, "sources to copy")
)

func main() {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		roomd.Main(roomType) // This process is a node.
	}
	flag.Parse()
	if *sizeMiB <= 0 || *valueSize <= 0 || *valueSize > 1<<20 || *editRate <= 0 {
		log.Fatal("-size-mib, -value-size and -rate must be positive, and -value-size at most 1048576")
	}
	if err := runBenchmark(); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	directory, err := os.MkdirTemp("", "roomd-copies-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	binary, binaryError := os.Executable()
	basePort, releasePorts, err := devcluster.ReservePorts()
	if err = errors.Join(binaryError, err); err != nil {
		return err
	}
	defer releasePorts()
	config := devcluster.NewConfig(binary, directory, basePort)
	config.HostCount, config.GatewayCount = 2, 1
	cluster, err := devcluster.Start(ctx, config)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	fmt.Printf("%-12s %8s %6s %8s %8s %8s\n", "phase", "seconds", "edits", "p50 ms", "p99 ms", "max ms")
	for index := 0; index < *roundCount && err == nil; index++ {
		err = round{cluster.GetManifest().ListGatewayURLs()[0], fmt.Sprint("bench/source-", index), fmt.Sprint("bench/target-", index)}.run(ctx)
	}
	return err
}

type round struct{ gatewayURL, source, target string }

func (r round) run(ctx context.Context) error {
	keysPerTurn := (1 << 20) / *valueSize
	for index := range *sizeMiB {
		if _, err := r.sendCommand(ctx, r.source, command{FirstKey: index * keysPerTurn, KeyCount: keysPerTurn, ValueSize: *valueSize}); err != nil {
			return err
		}
	}
	expected, err := r.sendCommand(ctx, r.source, command{Verifies: true})
	if err != nil {
		return err
	}
	time.Sleep(idleDuration) // The stores finish the writes above.
	verifyTarget := func() error {
		actual, err := r.sendCommand(ctx, r.target, command{Verifies: true})
		if err == nil && actual != expected {
			err = fmt.Errorf("%s: %s; expected %s", r.target, actual, expected)
		}
		return err
	}
	return errors.Join(
		r.measureEdits(ctx, "alone", func() error { time.Sleep(idleDuration); return nil }),
		r.measureEdits(ctx, "CopyTo", func() error { return r.copySource(ctx) }), verifyTarget(),
		r.measureEdits(ctx, "RestoreFrom", func() error { return r.restoreTarget(ctx) }), verifyTarget(),
	)
}

func (r round) copySource(ctx context.Context) error {
	result, err := r.sendCommand(ctx, r.source, command{CopyTo: r.target})
	if err == nil && result != fmt.Sprint(nil) {
		err = errors.New(result)
	}
	return err
}

// restoreTarget returns once the restored room has handled a frame.
func (r round) restoreTarget(ctx context.Context) error {
	if _, err := r.sendCommand(ctx, r.target, command{RestoreFrom: r.source}); websocket.CloseStatus(err) != roomd.CloseTryAgainLater {
		return fmt.Errorf("the restore did not close its socket with %d: %w", roomd.CloseTryAgainLater, err)
	}
	closeTime := time.Now()
	_, err := r.sendCommand(ctx, r.target, command{})
	fmt.Printf("%-12s %8.2f\n", "installation", time.Since(closeTime).Seconds())
	return err
}

func (r round) connect(ctx context.Context, room string) (*websocket.Conn, error) {
	socket, _, err := wsdial.Dial(ctx, r.gatewayURL+"/rooms/"+room, nil)
	return socket, err
}

func writeCommand(ctx context.Context, socket *websocket.Conn, c command) error {
	data, err := json.Marshal(c)
	return errors.Join(err, socket.Write(ctx, websocket.MessageText, data))
}

// sendCommand returns the first frame that a new socket gets.
func (r round) sendCommand(ctx context.Context, room string, c command) (string, error) {
	socket, err := r.connect(ctx, room)
	if err != nil {
		return "", err
	}
	defer socket.CloseNow() //nolint:errcheck // The reply has been read.
	if err := writeCommand(ctx, socket, c); err != nil {
		return "", err
	}
	_, reply, err := socket.Read(ctx)
	return string(reply), err
}

// measureEdits sends edits to the source at random times, whatever their latency is, until work returns.
func (r round) measureEdits(ctx context.Context, phase string, work func() error) error {
	socket, err := r.connect(ctx, r.source)
	if err != nil {
		return err
	}
	defer socket.CloseNow() //nolint:errcheck // All replies have been read.
	group, ctx := errgroup.WithContext(ctx)
	workContext, finishWork := context.WithCancel(ctx)
	dueTimes := make(chan time.Time, 1<<16)
	var duration time.Duration
	group.Go(func() error {
		defer finishWork()
		startTime := time.Now()
		err := work()
		duration = time.Since(startTime)
		return err
	})
	group.Go(func() (err error) {
		defer close(dueTimes)
		for number, dueTime := 1, time.Now(); err == nil && (number == 1 || workContext.Err() == nil); number++ {
			time.Sleep(time.Until(dueTime))
			dueTimes <- dueTime
			err = writeCommand(ctx, socket, command{EditNumber: number})
			dueTime = dueTime.Add(time.Duration(rand.ExpFloat64() / *editRate * float64(time.Second)))
		}
		return err
	})
	var latencies []float64
	group.Go(func() error {
		for dueTime := range dueTimes {
			if _, reply, err := socket.Read(ctx); err != nil || string(reply) != strconv.Itoa(len(latencies)+1) {
				return errors.Join(fmt.Errorf("edit %d got the reply %q", len(latencies)+1, reply), err)
			}
			latencies = append(latencies, time.Since(dueTime).Seconds()*1000)
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return fmt.Errorf("%s: %w", phase, err)
	}
	slices.Sort(latencies)
	last := len(latencies) - 1
	fmt.Printf("%-12s %8.2f %6d %8.1f %8.1f %8.1f\n", phase, duration.Seconds(), last+1, latencies[last/2], latencies[last*99/100], latencies[last])
	return nil
}
