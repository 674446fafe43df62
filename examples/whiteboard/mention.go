package whiteboard

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/mabrook-studio/roomd"
)

// A user's inbox is a board, to whose object mentionsPath other boards append. A message needs no token, so a client
// chooses only a name. The inbox has the team of the sending board, which is its ID up to the last colon.
const (
	inboxInfix   = "inbox-"
	mentionsPath = "mentions"

	maxMentionCount = 8
	// maxMentionTextLength, in code points, bounds the excerpt of a chat message and the name of its author.
	maxMentionTextLength = 200
)

var mentionNamePattern = regexp.MustCompile(`^[\p{L}\p{M}\p{N}_-]{1,40}$`)

// mention is an entry of an inbox.
type mention struct {
	// Board is set by the inbox, from the message's sender.
	Board string `json:"board"`
	Name  string `json:"name"`
	Text  string `json:"text"`
	// To is the mentioned name. The entries of release 0.6.0 lack it, and web/inbox.js shows those to more users.
	To string `json:"to,omitempty"`
}

// parseMentions returns the distinct names in value.
func parseMentions(value *gjson.Result) (names []string, isValid bool) {
	isValid = value.IsArray()
	value.ForEach(func(_, name gjson.Result) bool {
		names = append(names, name.Str)
		isValid = isValid && len(names) <= maxMentionCount && mentionNamePattern.MatchString(name.Str)
		return isValid
	})
	slices.Sort(names)
	return slices.Compact(names), isValid
}

// sendMentions follows an edit, and commits with it. The edit stays if a mention cannot be sent.
func sendMentions(room roomd.Object, socket roomd.Socket, command *command) error {
	if len(command.mentions) == 0 {
		return nil
	}
	readExcerpt := func(field string) string {
		return fmt.Sprintf("%.*s", maxMentionTextLength, gjson.GetBytes(command.value, field).Str)
	}
	entry := mention{Name: readExcerpt("name"), Text: readExcerpt("text")}
	team := room.RoomID()[:strings.LastIndexByte(room.RoomID(), ':')+1]
	var err error
	for _, name := range command.mentions {
		entry.To = name
		data, sendError := json.Marshal(entry)
		if sendError == nil {
			sendError = room.SendMessage(room.TypeName()+"/"+team+inboxInfix+name, data)
		}
		if sendError != nil && err == nil {
			err = socket.Send(roomd.Frame{Data: encodeError("", fmt.Errorf("the mention of %s was not sent: %w", name, sendError))})
		}
	}
	return err
}

// OnMessage implements [roomd.MessageHandler]. It appends a mention, like a client's edit.
func (b *board) OnMessage(room roomd.Object, message roomd.Message) error {
	var received mention
	if err := json.Unmarshal(message.Data, &received); err != nil {
		return err
	}
	_, received.Board, _ = strings.Cut(message.Sender, "/")
	value, err := json.Marshal(received)
	if err != nil {
		return err
	}
	edit := &command{op: opAppend, object: mentionsPath, value: value}
	object, target, err := b.resolvePath(room, edit.object, ensureDocument)
	if err != nil {
		return err
	}
	if err := target.applyEdit(object, edit, b.version+1); err != nil {
		return err
	}
	if err := b.incrementVersion(room); err != nil {
		return err
	}
	return room.Broadcast(roomd.Frame{Data: appendUpdate(nil, edit, revision{b.version, object.Epoch()})})
}
