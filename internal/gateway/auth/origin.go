package auth

import (
	"fmt"
	"net"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
)

// AnyOrigin is the pattern that matches every page.
const AnyOrigin = "*"

var (
	originPatternSyntax = regexp.MustCompile(`^(\*|null|[a-z][a-z0-9+.-]*://(\*\.)?[a-z0-9._-]+(:\d+|:\*)?)$`)
	// A browser omits a scheme's default port from Origin.
	defaultPortSyntax = regexp.MustCompile(`^(http://.*):80$|^(https://.*):443$`)
)

// Origins is the set of web pages that may use a gateway. The zero value has none.
type Origins struct {
	// Patterns holds results of [ParseOriginPattern].
	Patterns []string
	// AllowsLoopback admits pages that the browser's own machine serves.
	AllowsLoopback bool
	// AllowsSameHost admits pages whose host is the request's. It must be false on a
	// loopback listener, because any site can point its own name at 127.0.0.1.
	AllowsSameHost bool
	// ChecksHost applies the set to the site that Host names, if a request may be a page's read of its own site.
	// A browser sends no Origin with that, so any site could otherwise read from a loopback listener.
	ChecksHost bool
}

// ParseOriginPattern validates a pattern, and returns it as a browser would spell it.
func ParseOriginPattern(text string) (string, error) {
	pattern := strings.TrimSuffix(strings.ToLower(strings.TrimSpace(text)), "/")
	if !originPatternSyntax.MatchString(pattern) {
		return "", fmt.Errorf(`invalid origin %q: expected a form such as https://example.com, https://*.example.com, http://localhost:* or *`, text)
	}
	return defaultPortSyntax.ReplaceAllString(pattern, "$1$2"), nil
}

func (o Origins) checkRequest(request *http.Request) error {
	origin, host := request.Header.Get("Origin"), request.Host
	if origin != "" && !o.isAllowed(origin, host) {
		return fmt.Errorf("origin %.60q is not in --allowed-origins", origin)
	}
	isRead := (request.Method == http.MethodGet || request.Method == http.MethodHead) && request.Header.Get("Upgrade") == ""
	if origin == "" && o.ChecksHost && isRead && IsPublicName(host) && !o.isAllowed("http://"+host, host) && !o.isAllowed("https://"+host, host) {
		return fmt.Errorf("host %.60q is not that of an entry of --allowed-origins", host)
	}
	return nil
}

// IsPublicName reports whether the value of a Host header has a name that a foreign site can own, and point at any address.
func IsPublicName(host string) bool {
	name := strings.ToLower((&url.URL{Host: host}).Hostname())
	return strings.Contains(name, ".") && !strings.HasSuffix(name, ".localhost") && net.ParseIP(name) == nil
}

func (o Origins) isAllowed(origin, requestHost string) bool {
	origin = strings.ToLower(origin)
	if slices.ContainsFunc(o.Patterns, func(pattern string) bool {
		isMatch, _ := path.Match(pattern, origin)
		return isMatch || pattern == AnyOrigin
	}) {
		return true
	}
	page, err := url.Parse(origin)
	if err != nil || page.Host == "" {
		return false
	}
	return o.AllowsLoopback && isLoopbackHost(page.Hostname()) || o.AllowsSameHost && strings.EqualFold(page.Host, requestHost)
}

func isLoopbackHost(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }
