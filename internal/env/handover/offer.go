package handover

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
)

const (
	maxOfferBytes       = 4096
	maxOfferDescriptors = 16
	descriptorBytes     = 4
	commitMessage       = 'c'
)

// offer is the owner's only message. Processes of different releases exchange it. Its
// descriptors are the Unix listener, and then one TCP listener for each of Addresses.
type offer struct {
	Addresses []string `json:"addresses"`
}

func (o *Owner) sendOffer(conn *net.UnixConn) error {
	var message offer
	sockets := []syscall.Conn{o.unixListener}
	for address, listener := range o.listeners {
		message.Addresses, sockets = append(message.Addresses, address), append(sockets, listener)
	}
	// The File method would do, but the Fd method of its result makes the socket blocking in both processes.
	var descriptors []int
	for _, socket := range sockets {
		rawConn, err := socket.SyscallConn()
		if err == nil {
			err = rawConn.Control(func(descriptor uintptr) { descriptors = append(descriptors, int(descriptor)) })
		}
		if err != nil {
			return err
		}
	}
	body, err := json.Marshal(message)
	if err == nil {
		_, _, err = conn.WriteMsgUnix(body, syscall.UnixRights(descriptors...), nil)
	}
	return err
}

func (o *Owner) receiveOffer() error {
	body, control := make([]byte, maxOfferBytes), make([]byte, syscall.CmsgSpace(maxOfferDescriptors*descriptorBytes))
	bodySize, controlSize, _, _, err := o.predecessor.ReadMsgUnix(body, control)
	if err != nil {
		return err
	}
	listeners, err := parseListeners(control[:controlSize])
	var message offer
	if err = errors.Join(err, json.Unmarshal(body[:bodySize], &message)); err != nil {
		return err
	}
	if len(listeners) != 1+len(message.Addresses) {
		return fmt.Errorf("the offer has %d descriptors; expected %d", len(listeners), 1+len(message.Addresses))
	}
	var isExpectedType bool
	o.unixListener, isExpectedType = listeners[0].(*net.UnixListener)
	for index, address := range message.Addresses {
		if listener, isTCP := listeners[1+index].(*net.TCPListener); isTCP {
			o.inherited[address] = listener
		} else {
			isExpectedType = false
		}
	}
	if !isExpectedType {
		return errors.New("the offer has a listener of an unexpected type")
	}
	return nil
}

func parseListeners(control []byte) (listeners []net.Listener, _ error) {
	messages, err := syscall.ParseSocketControlMessage(control)
	if err != nil || len(messages) == 0 {
		return nil, err
	}
	descriptors, err := syscall.ParseUnixRights(&messages[0])
	for _, descriptor := range descriptors {
		file := os.NewFile(uintptr(descriptor), "listener")
		listener, listenerErr := net.FileListener(file)
		listeners, err = append(listeners, listener), errors.Join(err, listenerErr, file.Close())
	}
	return listeners, err
}

func readCommit(conn *net.UnixConn) error {
	var message [1]byte
	if _, err := io.ReadFull(conn, message[:]); err != nil {
		return fmt.Errorf("the successor ended before it was ready: %w", err)
	}
	if message[0] != commitMessage {
		return fmt.Errorf("the successor sent %q; expected %q", message[0], commitMessage)
	}
	return nil
}
