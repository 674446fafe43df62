package location

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"slices"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// Invariant: only an S3 error document says that an object is missing or replaced, and only an S3 result that a request
// succeeded. For example, a proxy answers 404 in plain text while its server restarts. The request is then repeated,
// and the backup does not conclude that its manifest was deleted.

var (
	// errConditionFailed is the answer to a conditional request whose object has another version.
	errConditionFailed = errors.New("the object has been replaced")
	errAccessDenied    = fmt.Errorf("%w", ErrUnavailable)
	// errForeignResponse is a success that lacks what S3 always sends, such as a proxy's maintenance page.
	errForeignResponse = errors.New("the response is not that of an S3 server")
)

// temporaryCodes are those that the SDK does not retry, although the same request can succeed later.
// The SDK derives NotFound from a status 404 without an error document.
var temporaryCodes = []string{
	"BadDigest", "ConditionalRequestConflict", "IncompleteBody", "NotFound", "OperationAborted",
	"XAmzContentChecksumMismatch", "XAmzContentSHA256Mismatch",
}

// requireField fails unless a response has field.
func requireField(field *string) error {
	if field == nil {
		return errForeignResponse
	}
	return nil
}

func getErrorCode(err error) string {
	if answer, ok := errors.AsType[smithy.APIError](err); ok {
		return answer.ErrorCode()
	}
	return ""
}

// getStatusCode returns zero if err has no response.
func getStatusCode(err error) int {
	if answer, ok := errors.AsType[*smithyhttp.ResponseError](err); ok {
		return answer.HTTPStatusCode()
	}
	return 0
}

func isTemporaryError(err error) bool {
	status := getStatusCode(err)
	_, isDNSError := errors.AsType[*net.DNSError](err) // A container's name vanishes while it restarts.
	_, isMalformed := errors.AsType[*smithy.DeserializationError](err)
	return retry.IsErrorRetryables(retry.DefaultRetryables).IsErrorRetryable(err).Bool() ||
		isDNSError || isMalformed || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, errForeignResponse) ||
		status == http.StatusRequestTimeout || status == http.StatusTooManyRequests ||
		status >= http.StatusInternalServerError && status != http.StatusNotImplemented ||
		slices.Contains(temporaryCodes, getErrorCode(err))
}

func classifyError(err error) error {
	class := ErrUnavailable
	switch code := getErrorCode(err); {
	case code == "NoSuchKey":
		return fs.ErrNotExist
	case code == "PreconditionFailed":
		return errConditionFailed
	case code == "AccessDenied":
		class = errAccessDenied
	case isTemporaryError(err):
		class = ErrOutage
	}
	// The cause is only text, so that a missing credentials file does not pass for a missing object.
	return fmt.Errorf("%w: %s", class, err.Error())
}
