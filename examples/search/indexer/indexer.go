// Command indexer keeps a search index of rooms current, from the output of "roomd changes".
//
//	indexer cursor               prints the cursor at which the index continues
//	indexer update GATEWAY_URL   applies the changes on standard input
//	indexer find WORD            prints the rooms that contain WORD
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"maps"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/google/renameio/v2"
)

const (
	indexPath      = "search-index.json"
	requestTimeout = 30 * time.Second
)

// index is stored together with its cursor. After a crash, the feed therefore repeats the changes that it lacks.
type index struct {
	Cursor string
	// Words has the words of each room.
	Words map[string][]string
}

// feedLine has Room, Cursor or Expired.
type feedLine struct {
	Room, Cursor     string
	Deleted, Expired bool
}

func main() {
	if err := runCommand(indexPath, os.Args[1:], os.Stdin, os.Stdout); err != nil {
		log.Fatal(err)
	}
}

func runCommand(path string, args []string, input io.Reader, output io.Writer) error {
	x, err := loadIndex(path)
	switch {
	case err != nil:
	case len(args) == 1 && args[0] == "cursor":
		fmt.Fprintln(output, x.Cursor)
	case len(args) == 2 && args[0] == "update":
		err = x.applyFeed(path, args[1], input)
	case len(args) == 2 && args[0] == "find":
		for _, room := range slices.Sorted(maps.Keys(x.Words)) {
			if slices.Contains(x.Words[room], strings.ToLower(args[1])) {
				fmt.Fprintln(output, room)
			}
		}
	default:
		err = errors.New("usage: indexer cursor | update GATEWAY_URL | find WORD")
	}
	return err
}

func loadIndex(path string) (*index, error) {
	x := &index{Words: map[string][]string{}}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return x, nil
	} else if err != nil {
		return nil, err
	}
	return x, json.Unmarshal(data, x)
}

func (x *index) saveTo(path string) error {
	data, err := json.Marshal(x)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, data, 0o600)
}

func (x *index) applyFeed(path, gatewayURL string, feed io.Reader) error {
	for decoder := json.NewDecoder(feed); ; {
		var line feedLine
		err := decoder.Decode(&line)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
		case line.Expired: // The index may have missed deletions, so the next run rebuilds it.
			return errors.Join(errors.New("the cursor has expired; repeat the command"), os.Remove(path))
		case line.Cursor != "":
			x.Cursor = line.Cursor
			err = x.saveTo(path)
		case line.Deleted:
			delete(x.Words, line.Room)
		default:
			x.Words[line.Room], err = fetchWords(gatewayURL, line.Room)
		}
		if err != nil {
			return err
		}
	}
}

// fetchWords uses a request, because opening a socket would itself be a change of the room.
func fetchWords(gatewayURL, room string) ([]string, error) {
	roomType, name, _ := strings.Cut(room, "/")
	client := http.Client{Timeout: requestTimeout}
	response, err := client.Get(gatewayURL + "/rooms/" + roomType + "/" + url.PathEscape(name))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNotFound { // It was deleted after its report, and another report follows.
		return nil, nil
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("read room %q: status %s", room, response.Status)
	}
	text, err := io.ReadAll(response.Body)
	return strings.FieldsFunc(strings.ToLower(string(text)), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }), err
}
