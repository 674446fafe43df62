// Package handover passes listening sockets from a running process to its successor on the same machine.
//
// Both use one directory, with a Unix socket on which the current owner listens. The successor receives duplicates
// of the owner's listeners, including that Unix socket, and later commits. Only then does the predecessor close its own.
//
// The invariant is that each listening socket is open in at least one process that accepts from it, or is about to.
// The kernel's queue of connections belongs to the socket, so none is refused or reset. With SO_REUSEPORT, each
// process would have its own queue, whose connections are reset when it closes.
//
// Suppose that a successor has a wrong certificate, and never becomes ready. It accepts nothing, and does not
// commit. When it is stopped, the predecessor sees the end of their connection, and waits for another successor.
package handover

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

const (
	socketName = "socket"
	// offerTimeout bounds the wait for an owner that is stopped, or that already has a successor.
	offerTimeout = 10 * time.Second
	// acceptRetryDelay is the pause after a failure such as running out of descriptors.
	acceptRetryDelay = 100 * time.Millisecond
)

// Owner is this process's part in the handovers of one directory.
//
//	Open -> Listen (each address) -> Commit -> ServeSuccessors -> Close
type Owner struct {
	directory string
	slot      *slot
	// predecessor is nil if the directory had no owner.
	predecessor    *net.UnixConn
	predecessorEnd chan struct{}
	// inherited has the predecessor's listeners that Listen has not taken, and listeners those that it has returned.
	inherited, listeners map[string]*net.TCPListener
	unixListener         *net.UnixListener
}

// Open creates directory if necessary, and receives the listeners of its owner, if it has one. That must listen on address.
func Open(directory, address string) (_ *Owner, err error) {
	if err := createPrivateDirectory(directory); err != nil {
		return nil, err
	}
	o := &Owner{
		directory: directory, predecessorEnd: make(chan struct{}),
		inherited: map[string]*net.TCPListener{}, listeners: map[string]*net.TCPListener{},
	}
	if o.slot, err = lockSlot(directory); err != nil {
		return nil, err
	}
	if err := o.connectToPredecessor(address); err != nil {
		o.Close()
		return nil, err
	}
	return o, nil
}

func createPrivateDirectory(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	info, err := os.Stat(directory)
	if err == nil && info.Mode().Perm()&0o077 != 0 {
		return fmt.Errorf("%s has mode %04o; expected 0700, because access to it gives access to the listeners", directory, info.Mode().Perm())
	}
	return err
}

func (o *Owner) getSocketAddress() *net.UnixAddr {
	return &net.UnixAddr{Net: "unix", Name: filepath.Join(o.directory, socketName)}
}

func (o *Owner) connectToPredecessor(address string) error {
	conn, err := net.DialUnix("unix", nil, o.getSocketAddress())
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ECONNREFUSED) {
		close(o.predecessorEnd)
		return nil
	} else if err != nil {
		return err
	}
	o.predecessor = conn
	_ = conn.SetReadDeadline(time.Now().Add(offerTimeout))
	switch err := o.receiveOffer(); {
	case errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET): // The owner has just exited.
		o.predecessor = nil
		close(o.predecessorEnd)
		return conn.Close()
	case errors.Is(err, os.ErrDeadlineExceeded):
		return fmt.Errorf("the owner of %s did not answer within %v; it is paused, or another process is replacing it",
			o.directory, offerTimeout)
	case err != nil:
		return fmt.Errorf("receive the listeners of the owner of %s: %w", o.directory, err)
	case o.inherited[address] == nil:
		return fmt.Errorf("the owner of %s does not listen on %s; each address needs its own directory", o.directory, address)
	}
	_ = conn.SetReadDeadline(time.Time{})
	go func() {
		_, _ = io.Copy(io.Discard, conn)
		close(o.predecessorEnd)
	}()
	return nil
}

// GetSlot returns a small number that no other running process of the directory has. The first process has 0.
func (o *Owner) GetSlot() int { return o.slot.index }

// GetPredecessorEnd returns a channel that is closed while no predecessor accepts connections.
func (o *Owner) GetPredecessorEnd() <-chan struct{} { return o.predecessorEnd }

// Listen returns the predecessor's listener for address, or else a new one. It is closed by [Owner.Close].
func (o *Owner) Listen(address string) (*net.TCPListener, error) {
	listener := o.inherited[address]
	delete(o.inherited, address)
	if listener == nil {
		var config net.ListenConfig
		config.SetMultipathTCP(false)
		created, err := config.Listen(context.Background(), "tcp", address)
		if err != nil {
			return nil, err
		}
		listener = created.(*net.TCPListener)
	}
	o.listeners[address] = listener
	return listener, nil
}

// Commit makes this process the owner. The caller must already accept from its listeners.
func (o *Owner) Commit() (err error) {
	closeListeners(o.inherited)
	if err := o.slot.markCurrent(); err != nil {
		return err
	}
	if o.predecessor != nil {
		_, _ = o.predecessor.Write([]byte{commitMessage}) // It may have exited.
		return nil
	}
	address := o.getSocketAddress()
	_ = os.Remove(address.Name) // Its process has exited.
	if o.unixListener, err = net.ListenUnix("unix", address); err == nil {
		o.unixListener.SetUnlinkOnClose(false)
	}
	return err
}

// ServeSuccessors offers the listeners to one process at a time. It returns true when one has
// committed, and false after [Owner.Close]. onFailure gets the reason why a successor did not commit.
func (o *Owner) ServeSuccessors(onFailure func(error)) (isReplaced bool) {
	for {
		conn, err := o.unixListener.AcceptUnix()
		if errors.Is(err, net.ErrClosed) {
			return false
		} else if err != nil {
			time.Sleep(acceptRetryDelay)
			continue
		}
		if err = o.sendOffer(conn); err == nil {
			err = readCommit(conn)
		}
		_ = conn.Close()
		if err == nil {
			o.closeSockets()
			return true
		}
		onFailure(err)
	}
}

func closeListeners(listeners map[string]*net.TCPListener) {
	for _, listener := range listeners {
		_ = listener.Close()
	}
}

func (o *Owner) closeSockets() {
	closeListeners(o.inherited)
	closeListeners(o.listeners)
	if o.unixListener != nil {
		_ = o.unixListener.Close()
	}
	if o.predecessor != nil {
		_ = o.predecessor.Close()
	}
}

// Close closes this process's listeners, and frees its slot.
func (o *Owner) Close() {
	o.closeSockets()
	_ = o.slot.file.Close()
}
