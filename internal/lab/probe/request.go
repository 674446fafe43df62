package probe

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

const requestTimeout = 5 * time.Second

// sendRequest posts command to the round's room, or sends a GET if it is nil, and
// decodes the response. After an error, the outcome of the command is unknown.
func sendRequest[T any](r *round, command *Command, done func(T, error)) {
	method, body := http.MethodGet, []byte(nil)
	if command != nil {
		method, body = http.MethodPost, encodeCommand(*command)
	}
	RequestJSON(r.loop, r.gatewayAddresses, method, r.path, body, done)
}

// RequestJSON sends a request through a random gateway, and decodes the response.
func RequestJSON[T any](loop env.Loop, gatewayAddresses []string, method, path string, body []byte, done func(T, error)) {
	reader := &responseReader{}
	address := gatewayAddresses[loop.Rand().IntN(len(gatewayAddresses))]
	conn := loop.Dial(address, reader)
	conn.Write(fmt.Appendf(nil, "%s %s HTTP/1.1\r\nHost: %s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s",
		method, path, address, len(body), body))
	timer := loop.AfterFunc(requestTimeout, func() { reader.OnClose(os.ErrDeadlineExceeded) })
	reader.onClose = func(cause error) {
		timer.Stop()
		conn.Abort()
		var result T
		err := reader.decodeBody(&result)
		if err != nil {
			err = fmt.Errorf("%s %s through %s: %w (connection: %w)", method, path, address, err, cause)
		}
		done(result, err)
	}
}

func encodeCommand(command Command) []byte {
	data, _ := json.Marshal(command) // Its fields always encode.
	return data
}

// responseReader collects all bytes of a connection.
type responseReader struct {
	received bytes.Buffer
	onClose  func(error)
}

var _ env.ConnHandler = (*responseReader)(nil)

func (r *responseReader) OnData(data []byte) { r.received.Write(data) }
func (r *responseReader) OnDrained()         {}
func (r *responseReader) OnClose(err error)  { r.onClose(err) }

func (r *responseReader) decodeBody(result any) error {
	response, err := http.ReadResponse(bufio.NewReader(&r.received), nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("status is %d", response.StatusCode)
	}
	return json.NewDecoder(response.Body).Decode(result)
}
