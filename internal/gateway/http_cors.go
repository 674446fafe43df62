package gateway

import (
	"net/http"

	"golang.org/x/net/http/httpguts"
)

const (
	allowOriginHeader = "Access-Control-Allow-Origin"
	// preflightMaxAge is the longest time, in seconds, for which Chromium caches a preflight response.
	preflightMaxAge = "7200"
)

func isPreflight(request *http.Request) bool {
	return request.Method == http.MethodOptions && request.ContentLength == 0 && request.Header["Access-Control-Request-Method"] != nil
}

// isTokenPreflight reports whether a browser asks for permission to send an Authorization header.
// That request has no token itself, so the gateway could not pass it to the room.
func isTokenPreflight(request *http.Request) bool {
	return request.Method == http.MethodOptions && request.ContentLength == 0 &&
		httpguts.HeaderValuesContainsToken(request.Header["Access-Control-Request-Headers"], "authorization")
}

// answerPreflight admits every origin, without cookies. The gateway checks the origin of the
// request that follows, whose refusal the page can read, unlike that of a preflight.
func (c *httpConn) answerPreflight() {
	c.sendResponse(http.StatusNoContent, http.Header{
		allowOriginHeader:              {"*"},
		"Access-Control-Allow-Methods": c.request.Header["Access-Control-Request-Method"],
		"Access-Control-Allow-Headers": c.request.Header["Access-Control-Request-Headers"],
		"Access-Control-Max-Age":       {preflightMaxAge},
	}, nil, nil)
}

// exposeToPage lets a page of another origin read a response to a request without cookies,
// unless the room has set a policy of its own.
func exposeToPage(header http.Header) {
	if header[allowOriginHeader] == nil {
		header.Set(allowOriginHeader, "*")
		header.Add("Access-Control-Expose-Headers", "*")
	}
}
