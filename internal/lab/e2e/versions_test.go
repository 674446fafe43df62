package e2e

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// futureVersion is above the current protocol version and disk format version.
const futureVersion = 99

// encodeFutureHello returns the first message of a later release, which has an additional field.
func encodeFutureHello(role protocol.Role, minVersion uint32) []byte {
	body := wire.Append(nil, &protocol.Hello{
		MinVersion: minVersion, MaxVersion: futureVersion, LatestFormat: futureVersion,
		Sender: protocol.Identity{Node: "future", Role: role},
	})
	body = append(body, "unknown field"...)
	header := append(binary.LittleEndian.AppendUint32(nil, uint32(len(body))), byte(protocol.TypeHello))
	return append(header, body...)
}

// sendFutureHello returns the node's first message.
func sendFutureHello(t *testing.T, node devcluster.Node, minVersion uint32) (protocol.MessageType, string) {
	conn, err := net.Dial("tcp", node.Address)
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetDeadline(time.Now().Add(waitTimeout)))
	_, err = conn.Write(encodeFutureHello(protocol.RoleHost, minVersion))
	require.NoError(t, err)
	var header struct {
		Size uint32
		Type protocol.MessageType
	}
	require.NoError(t, binary.Read(conn, binary.LittleEndian, &header))
	body, err := io.ReadAll(io.LimitReader(conn, int64(header.Size)))
	require.NoError(t, err)
	return header.Type, string(body)
}

func TestNodesAcceptALaterReleaseOnlyWithACommonProtocolVersion(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	load := startLoad(t, cluster.GetManifest())
	for _, role := range []protocol.Role{protocol.RoleController, protocol.RoleHost, protocol.RoleStore} {
		node := cluster.GetManifest().ListNodes(role)[0]
		messageType, _ := sendFutureHello(t, node, protocol.Version)
		require.Equal(t, protocol.TypeHello, messageType, role)
		messageType, reason := sendFutureHello(t, node, futureVersion)
		require.Equal(t, protocol.TypeRefusal, messageType, role)
		require.Contains(t, reason, fmt.Sprintf(`"future" supports protocol versions 99 to 99, and node %q supports`, node.ID))
	}
	load.stopAndVerify()
}

func TestNodesAndCommandsReportAnIncompatibleController(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				_, _ = conn.Write(encodeFutureHello(protocol.RoleController, futureVersion))
				_, _ = io.Copy(io.Discard, conn)
			}()
		}
	}()
	const expectedMessage = "supports protocol versions 99 to 99"
	controllersFlag := "--controllers=" + listener.Addr().String()
	host := startProcess(t, filepath.Join(t.TempDir(), "host.log"), binaryPath, "host", controllersFlag,
		"--listen", devcluster.GetAddress(reservePorts(t), protocol.RoleHost, 0))
	runCommand(t, "status", "--timeout=2s", controllersFlag).requireFailure(expectedMessage)
	host.waitForOutput(expectedMessage)
}

func TestStoreRefusesALaterDiskFormatAndChangesNothing(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	body := []byte{futureVersion, 1, 2, 3}
	identity := append(binary.LittleEndian.AppendUint64(nil, xxhash.Sum64(body)), body...)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "IDENTITY"), identity, 0o600))
	require.NoError(t, os.Mkdir(filepath.Join(directory, "raft-log"), 0o700))

	basePort := reservePorts(t)
	runCommand(t, "store", "--data-dir", directory, "--listen", devcluster.GetAddress(basePort, protocol.RoleStore, 0),
		"--controllers", devcluster.GetAddress(basePort, protocol.RoleController, 0),
	).requireFailure(directory + ": it has format version 99, and this build reads version")

	stored, err := os.ReadFile(filepath.Join(directory, "IDENTITY"))
	require.NoError(t, err)
	require.Equal(t, identity, stored)
	require.DirExists(t, filepath.Join(directory, "raft-log"))
}
