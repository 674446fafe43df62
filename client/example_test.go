package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"github.com/mabrook-studio/roomd/client"
)

// The room in this example sends back each message that starts with "echo".
func Example() {
	ctx := context.Background()
	socket, err := client.Dial(ctx, client.Options{
		URLs:      listRoomURLs("recorder/example"), // such as ws://127.0.0.1:8080/rooms/recorder/example
		OnMessage: func(_ *client.Socket, message client.Message) { fmt.Printf("received %q\n", message.Data) },
	})
	if err != nil {
		log.Fatal(err)
	}
	defer socket.Close()

	if err := socket.Send(ctx, client.Text("echo hello")); err == nil {
		fmt.Println("committed")
	}
	// Output:
	// received "echo hello"
	// committed
}

// Enqueue pipelines messages. The room's handler fails on the second one here, and
// the socket continues without it.
func ExampleSocket_Enqueue() {
	ctx := context.Background()
	socket, err := client.Dial(ctx, client.Options{URLs: listRoomURLs("recorder/pipeline")})
	if err != nil {
		log.Fatal(err)
	}
	defer socket.Close()

	var receipts []*client.Receipt
	for _, text := range []string{"first", "fail", "third"} {
		receipt, err := socket.Enqueue(client.Text(text))
		if err != nil {
			log.Fatal(err)
		}
		receipts = append(receipts, receipt)
	}
	for _, receipt := range receipts {
		switch err := receipt.Wait(ctx); {
		case err == nil:
			fmt.Println("committed")
		case errors.Is(err, client.ErrOutcomeUnknown):
			fmt.Println("read the room's state before sending it again")
		default:
			fmt.Println("not applied:", err)
		}
	}
	// Output:
	// committed
	// not applied: client: handler failed
	// committed
}
