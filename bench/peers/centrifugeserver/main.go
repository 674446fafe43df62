// Command centrifugeserver is the equivalent of config/centrifugo.yaml on the centrifuge
// library, which can also batch writes. It reads Centrifugo's environment variables.
package main

import (
	"context"
	"flag"
	"log"
	"net/http"
	"os"
	"time"

	"github.com/centrifugal/centrifuge"
)

var writeDelay = flag.Duration("write-delay", 0, "how long a socket collects messages for one write")

func main() {
	flag.Parse()
	log.Fatal(serveRooms())
}

func serveRooms() error {
	node, err := centrifuge.New(centrifuge.Config{})
	if err != nil {
		return err
	}
	shard, err := centrifuge.NewRedisShard(node, centrifuge.RedisShardConfig{Address: os.Getenv("CENTRIFUGO_ENGINE_REDIS_ADDRESS")})
	if err != nil {
		return err
	}
	broker, err := centrifuge.NewRedisBroker(node, centrifuge.RedisBrokerConfig{Shards: []*centrifuge.RedisShard{shard}})
	if err != nil {
		return err
	}
	node.SetBroker(broker)
	node.OnConnecting(acceptClient)
	node.OnConnect(setClientHandlers)
	if err := node.Run(); err != nil {
		return err
	}
	handler := centrifuge.NewWebsocketHandler(node, centrifuge.WebsocketConfig{
		ReadBufferSize:             512,
		WriteBufferSize:            16 << 10,
		UseWriteBufferPool:         true,
		ProcessCommandsOffReadLoop: *writeDelay > 0, // also trades latency, for small stacks
	})
	return http.ListenAndServe("127.0.0.1:"+os.Getenv("CENTRIFUGO_HTTP_SERVER_PORT"), handler)
}

func acceptClient(context.Context, centrifuge.ConnectEvent) (centrifuge.ConnectReply, error) {
	return centrifuge.ConnectReply{Credentials: &centrifuge.Credentials{}, WriteDelay: *writeDelay, WriteWithTimer: true, MaxMessagesInFrame: 256}, nil
}

func setClientHandlers(client *centrifuge.Client) {
	client.OnSubscribe(func(_ centrifuge.SubscribeEvent, reply centrifuge.SubscribeCallback) {
		reply(centrifuge.SubscribeReply{}, nil)
	})
	client.OnPublish(func(_ centrifuge.PublishEvent, reply centrifuge.PublishCallback) {
		reply(centrifuge.PublishReply{Options: centrifuge.PublishOptions{HistorySize: 1000, HistoryTTL: time.Hour}}, nil)
	})
}
