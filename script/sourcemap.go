package script

import (
	"encoding/base64"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"github.com/go-sourcemap/sourcemap"
)

const sourceMapPrefix = "//# sourceMappingURL=data:application/json;base64,"

var (
	bundlePositionPattern = regexp.MustCompile(bundleName + `:(\d+):(\d+)`)
	preludeFramePattern   = regexp.MustCompile(`(?m)^ +at .*(\(native\)|` + preludeName + `[:\d]*\)?)(\n|$)`)
)

// sourceMapper parses the map at the first error.
type sourceMapper func() (*sourcemap.Consumer, error)

func splitSourceMap(bundle string) (code string, _ sourceMapper) {
	code, encodedMap := bundle, ""
	if index := strings.LastIndex(bundle, sourceMapPrefix); index >= 0 {
		code, encodedMap = bundle[:index], bundle[index+len(sourceMapPrefix):]
	}
	return code, sync.OnceValues(func() (*sourcemap.Consumer, error) {
		data, err := base64.StdEncoding.DecodeString(encodedMap)
		if err != nil {
			return nil, err
		}
		return sourcemap.Parse("", data)
	})
}

// mapStack replaces positions in the bundle by those in its source files, and omits the frames of the prelude.
func (m sourceMapper) mapStack(stack string) string {
	if !strings.Contains(stack, "    at ") {
		return stack
	}
	stack = strings.TrimRight(preludeFramePattern.ReplaceAllString(stack, ""), "\n")
	return bundlePositionPattern.ReplaceAllStringFunc(stack, func(position string) string {
		consumer, err := m()
		if err != nil {
			return position
		}
		numbers := bundlePositionPattern.FindStringSubmatch(position)
		line, _ := strconv.Atoi(numbers[1])
		column, _ := strconv.Atoi(numbers[2])
		// wrapModule has added a line. The engine counts columns from 1, and the map from 0.
		file, _, line, column, isMapped := consumer.Source(line-1, column-1)
		if !isMapped {
			return position
		}
		return fmt.Sprintf("%s:%d:%d", file, line, column+1)
	})
}
