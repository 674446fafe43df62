// Command floor measures the least latency that a replicated edit can have on this machine.
//
// A message passes from a client through a gateway, a host and a leader to a follower, which
// overwrites a block of its log and syncs it, and then returns the same way. Each role is a thread
// that blocks in read, so the result is eight hops and one sync, without any other work.
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"slices"
	"syscall"
	"time"
)

const (
	linkCount   = 4
	messageSize = 200
	blockSize   = 4096
)

func main() {
	rate := flag.Float64("rate", 200, "messages per second")
	duration := flag.Duration("duration", 10*time.Second, "how long to measure")
	flag.Parse()

	client, upstream := connectPair()
	for range linkCount - 1 {
		downstream, next := connectPair()
		go serveMessages(upstream, func(message []byte) { exchangeMessage(downstream, message) })
		upstream = next
	}
	logFile, block := openLog(), make([]byte, blockSize)
	go serveMessages(upstream, func([]byte) { must(logFile.WriteAt(block, 0)) })

	runtime.LockOSThread()
	var latencies []time.Duration
	message := make([]byte, messageSize)
	for end := time.Now().Add(*duration); len(latencies) == 0 || time.Now().Before(end); {
		time.Sleep(time.Duration(rand.ExpFloat64() / *rate * float64(time.Second)))
		start := time.Now()
		exchangeMessage(client, message)
		latencies = append(latencies, time.Since(start))
	}
	slices.Sort(latencies)
	fmt.Printf("floor: p50 %.2f ms\n", latencies[len(latencies)/2].Seconds()*1000)
}

// connectPair returns the ends of a TCP connection, in blocking mode.
func connectPair() (dialed, accepted *os.File) {
	listener := must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	return makeBlocking(must(net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr)))), makeBlocking(must(listener.AcceptTCP()))
}

// makeBlocking takes conn out of Go's poller, which would add a wake-up to each hop.
func makeBlocking(conn *net.TCPConn) (file *os.File) {
	defer conn.Close()
	checkError(must(conn.SyscallConn()).Control(func(fd uintptr) {
		checkError(syscall.SetNonblock(int(fd), false))
		file = os.NewFile(uintptr(must(syscall.Dup(int(fd)))), "socket")
	}))
	return file
}

func openLog() *os.File {
	path := must(os.CreateTemp("", "roomd-floor-")).Name()
	defer os.Remove(path)
	return must(os.OpenFile(path, os.O_WRONLY|syscall.O_DSYNC, 0))
}

func exchangeMessage(socket *os.File, message []byte) {
	must(socket.Write(message))
	must(socket.Read(message))
}

func serveMessages(socket *os.File, handleMessage func([]byte)) {
	runtime.LockOSThread()
	for message := make([]byte, messageSize); ; {
		must(socket.Read(message))
		handleMessage(message)
		must(socket.Write(message))
	}
}

func must[T any](value T, err error) T {
	checkError(err)
	return value
}

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
