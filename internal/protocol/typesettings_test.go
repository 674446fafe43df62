package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A controller of release 0.5.0 ignores ChildTypes unless the field after it is true.
func TestTypeSettingsTellTheEarlierReleaseThatTheyListChildTypes(t *testing.T) {
	settings := TypeSettings{ChildTypes: []string{"note"}}
	require.EqualValues(t, "\x00\x00\x00\x00\x00\x01\x04note\x01", settings.Encode())
}
