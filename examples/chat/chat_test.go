package main

import (
	"slices"
	"strconv"
	"testing"

	"github.com/mabrook-studio/roomd/roomtest"
)

func TestNewSocketReceivesTheLatestMessages(t *testing.T) {
	roomtest.Run(t, chatType, func(t *testing.T, room *roomtest.Room) {
		sender := room.Connect()
		var messages []string
		for index := range 60 {
			messages = append(messages, strconv.Itoa(index))
			sender.SendText(messages[index])
		}
		if received := sender.ReceiveText(); !slices.Equal(received, messages) {
			t.Errorf("sender received %q, expected %q", received, messages)
		}
		if received := room.Connect().ReceiveText(); !slices.Equal(received, messages[10:]) {
			t.Errorf("new socket received %q, expected %q", received, messages[10:])
		}
	})
}
