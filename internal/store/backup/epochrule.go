package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// epochRule returns the epoch under which a command takes room, which has current. firstPart is what the command writes.
type epochRule func(room protocol.RoomID, current protocol.Epoch, firstPart *protocol.RoomPart) (protocol.Epoch, error)

// epochClock follows the clock of a controller, which is more likely to be synchronized than the operator's. It does not step.
type epochClock clockReading

func (c *Client) startEpochClock() epochClock { return epochClock(c.readClocks()) }

func (c epochClock) readEpoch() protocol.Epoch {
	startTime := cmp.Or(c.clusterTime, c.wallTime)
	return protocol.NewClockEpoch(startTime.Add(time.Since(processStartTime) - c.monotonic))
}

func (c epochClock) chooseRestoreEpoch(_ protocol.RoomID, current protocol.Epoch, part *protocol.RoomPart) (protocol.Epoch, error) {
	if part.Epoch > protocol.MaxRestorableEpoch {
		return 0, fmt.Errorf("the file has epoch %d, and the limit is %d", part.Epoch, protocol.MaxRestorableEpoch)
	}
	return max(current, part.Epoch).SkipLostHistory(c.readEpoch()), nil
}

// chooseDeletionEpoch must pass the room's task IDs, which a counted epoch does by itself.
func (c epochClock) chooseDeletionEpoch(_ protocol.RoomID, current protocol.Epoch, _ *protocol.RoomPart) (protocol.Epoch, error) {
	if current.IsCounted() {
		return current + 1, nil
	}
	return current.SkipLostHistory(c.readEpoch()), nil
}

func chooseAbortEpoch(_ protocol.RoomID, current protocol.Epoch, _ *protocol.RoomPart) (protocol.Epoch, error) {
	return current + 1, nil
}

// ErrUpgradeInProgress refuses a restore below [protocol.Format6], before it has changed anything.
// A forced recovery at that format cannot pass the task IDs of a restore that it loses.
var ErrUpgradeInProgress = errors.New("the cluster lacks stored format 6, which starts 10 minutes after the last node is upgraded")

var errFileNeedsUpgrade = errors.New("the file needs stored format 6, which starts 10 minutes after the last node is upgraded")

// maxRestoredCounter keeps a restore from carrying the counter of an epoch into its prefix. The higher counters are for changes of owner.
const maxRestoredCounter uint32 = 4200 * protocol.RestoreEpochGap

// chooseCountedEpoch is for a restore below [protocol.Format6], where a host recognizes it by the gap after the saved epoch.
func chooseCountedEpoch(room protocol.RoomID, current protocol.Epoch, part *protocol.RoomPart) (protocol.Epoch, error) {
	savedEpoch := part.Epoch
	if !savedEpoch.IsCounted() {
		return 0, errFileNeedsUpgrade
	}
	// Another room's prefix counts the recoveries of another shard. A recovery that lost the import would stay below it.
	if part.Room != room {
		savedEpoch = protocol.Epoch(savedEpoch.Compact())
	}
	if counter := savedEpoch.GetCounter(); counter > maxRestoredCounter {
		return 0, fmt.Errorf("the epoch counter is %d, and a restore needs at most %d until stored format 6", counter, maxRestoredCounter)
	}
	return (current + 1).Merge(savedEpoch + protocol.RestoreEpochGap), nil
}

// beginRestore prepares the cluster for [Client.RestoreRooms].
func (c *Client) beginRestore(ctx context.Context, options RestoreOptions) (*restorer, error) {
	if err := c.retryStep(ctx, c.checkInitialFormat); err != nil {
		return nil, err
	}
	if c.status.Load().Format < protocol.Format6 {
		if !options.AllowsCountedEpochs {
			return nil, ErrUpgradeInProgress
		}
		return c.newRestorer(options, chooseCountedEpoch), nil
	}
	clock := c.startEpochClock()
	r := c.newRestorer(options, clock.chooseRestoreEpoch)
	if options.Source != "" {
		return r, nil
	}
	r.absentHeader = protocol.RoomHeader{Epoch: clock.readEpoch(), Activation: protocol.AbsentActivation}
	if err := c.raiseTombstones(ctx, r.absentHeader.Epoch); err != nil {
		return nil, err
	}
	return r, r.recordBeginning(ctx)
}

// checkInitialFormat fails until a new cluster has chosen its format, which its second view does.
func (c *Client) checkInitialFormat(context.Context) error {
	if c.status.Load().View == 1 {
		return errors.New(`the cluster has not completed its initialization; see "status"`)
	}
	return nil
}

// raiseTombstones makes new rooms continue from epoch. A lost cluster may have pruned them, or created them after its backup.
// A room that exists is left alone: see [protocol.RestoreState.FirstEpoch].
func (c *Client) raiseTombstones(ctx context.Context, epoch protocol.Epoch) error {
	commands, ctx := errgroup.WithContext(ctx)
	commands.SetLimit(maxConcurrentRooms)
	for _, room := range c.listRoutingRooms() {
		commands.Go(func() error {
			_, err := c.submitCommand(ctx, protocol.Command{Operation: protocol.OpRaiseTombstone, Room: room, NextEpoch: epoch})
			return err
		})
	}
	return commands.Wait()
}
