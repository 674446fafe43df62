package subprotocol

import (
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTransferMessagesHaveTheirDocumentedEncoding(t *testing.T) {
	for encoded, message := range map[string]Message{
		`t{"ticket":"a-1","timeout_ms":10000}`: {Kind: KindTransfer, Transfer: &TransferRequest{"a-1", 10_000}},
		`x`:                                    {Kind: KindEnd, Payload: []byte{}},
		`w{"session":"s","resumed":true,"committed":2,"epoch":3,"max_frame_size":4,"transferred":true}`: {
			Kind: KindWelcome, Welcome: &Welcome{Session: "s", Resumed: true, Committed: 2, Epoch: 3, MaxFrameSize: 4, Transferred: true},
		},
	} {
		require.Equal(t, encoded, string(message.Append(nil)))
		decoded, err := Decode([]byte(encoded), false)
		require.NoError(t, err)
		require.Equal(t, message, decoded)
	}
}

func TestSwitchOmitsAStateAboveTheFrameSizeLimit(t *testing.T) {
	require.Equal(t, "sabc", string(EncodeSwitch([]byte("abc"), &Welcome{MaxFrameSize: 3})))
	require.Equal(t, "s", string(EncodeSwitch([]byte("abcd"), &Welcome{MaxFrameSize: 3})))
}

func TestCutParametersKeepsTheOtherFields(t *testing.T) {
	expected := Parameters{Session: strings.Repeat("a", 32), Attempt: 7, CanTransfer: true, Ticket: "a-1"}
	query := url.Values{}
	expected.AddToQuery(query)
	query.Set(FeaturesParameter, "later,transfer")
	parameters, remainingQuery, err := CutParameters("z=%41&" + query.Encode() + "&flag&a=b+c")
	require.NoError(t, err)
	require.Equal(t, expected, parameters)
	require.Equal(t, "z=%41&flag&a=b+c", remainingQuery)
}

func TestCutParametersNamesAnInvalidParameter(t *testing.T) {
	session := "roomd_session=" + strings.Repeat("a", 32)
	for rawQuery, name := range map[string]string{
		"roomd_session=":                 SessionParameter,
		"roomd_attempt=0":                AttemptParameter,
		"roomd_attempt=-1":               AttemptParameter,
		"roomd_attempt=9007199254740992": AttemptParameter,
		"roomd_features=transfer":        AttemptParameter,
		"roomd_attempt=2&roomd_features=transfer&roomd_transfer=a-1":         TransferParameter,
		session + "&roomd_attempt=2&roomd_transfer=a-1":                      TransferParameter,
		session + "&roomd_attempt=2&roomd_features=transfer&roomd_transfer=": TransferParameter,
	} {
		_, _, err := CutParameters(rawQuery)
		require.ErrorContains(t, err, "the parameter "+name, rawQuery)
	}
}
