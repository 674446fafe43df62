package workload

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
)

var (
	shapeTypes  = []string{"rectangle", "ellipse", "arrow", "text", "note", "freehand"}
	shapeColors = []string{"#1e1e1e", "#e03131", "#2f9e44", "#1971c2", "#f08c00", "transparent"}
	shapeWords  = strings.Fields("the a of to and for with we need should review design launch customer feedback budget sprint " +
		"onboarding payment search mobile layout risk owner deadline research interview prototype metrics question idea " +
		"blocked done next week team export pricing login migration roadmap support")
)

// AppendShapes appends a JSON array of whiteboard shapes, which id makes unique. It ends with the first shape that reaches minSize
// bytes. Like those of drawing tools, a shape has a random ID, seed and timestamp, coordinates with two decimals, and often text or points.
func AppendShapes(buffer []byte, id uint64, minSize int, random *rand.Rand) []byte {
	end := len(buffer) + minSize - 1
	buffer = strconv.AppendUint(append(buffer, '['), id, 10)
	for isFirst := true; isFirst || len(buffer) < end; isFirst = false {
		buffer = appendShape(append(buffer, ','), random)
	}
	return append(buffer, ']')
}

func appendShape(buffer []byte, random *rand.Rand) []byte {
	selectItem := func(items []string) string { return items[random.IntN(len(items))] }
	shapeType := selectItem(shapeTypes)
	buffer = fmt.Appendf(buffer, `{"id":"shape:%016x","type":%q,"x":%.2f,"y":%.2f,"width":%.2f,"height":%.2f,"rotation":0,`+
		`"strokeColor":%q,"backgroundColor":%q,"strokeWidth":%d,"opacity":100,"isLocked":false,"parentId":"page:1",`+
		`"seed":%d,"createdBy":"user-%d","updatedAt":%d`,
		random.Uint64(), shapeType, 8000*random.Float64(), 8000*random.Float64(), 400*random.Float64(), 400*random.Float64(),
		selectItem(shapeColors), selectItem(shapeColors), 1+random.IntN(4),
		random.Int32(), random.IntN(20), 1_790_000_000_000+random.Int64N(1e9))
	switch shapeType {
	case "text", "note":
		buffer = append(buffer, `,"fontSize":20,"text":"`...)
		for range 2 + random.IntN(12) {
			buffer = append(append(buffer, selectItem(shapeWords)...), ' ')
		}
		buffer[len(buffer)-1] = '"'
	case "freehand":
		buffer = append(buffer, `,"points":[`...)
		x, y := 0.0, 0.0
		for range 5 + random.IntN(30) {
			x, y = x+4*random.NormFloat64(), y+4*random.NormFloat64()
			buffer = fmt.Appendf(buffer, `{"x":%.2f,"y":%.2f},`, x, y)
		}
		buffer[len(buffer)-1] = ']'
	}
	return append(buffer, '}')
}
