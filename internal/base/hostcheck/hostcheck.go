// Package hostcheck protects a local HTTP server from DNS rebinding, in which a web site points its own name at the server.
package hostcheck

import (
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

// IsAllowed reports whether the Host of request is an IP address, localhost or one of names.
func IsAllowed(request *http.Request, names []string) bool {
	host := (&url.URL{Host: request.Host}).Hostname()
	isHost := func(name string) bool { return strings.EqualFold(name, host) }
	_, err := netip.ParseAddr(host)
	return err == nil || isHost("localhost") || slices.ContainsFunc(names, isHost)
}
