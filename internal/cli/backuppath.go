package cli

import "regexp"

// urlPattern needs two characters in a scheme, so that it matches no drive letter. Joining paths leaves a URL with one slash.
var urlPattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]+://?`)

// checkLocalPath refuses a URL, which the file system would take for a relative path.
// The error omits the rest of the URL, because that can have credentials.
func checkLocalPath(path string) error {
	if scheme := urlPattern.FindString(path); scheme != "" {
		return newUsageError("invalid path: expected a local file or directory, not a URL that starts with %q", scheme)
	}
	return nil
}
