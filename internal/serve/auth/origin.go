package auth

import (
	"net/http"
	"net/netip"
	"net/url"
	"strings"
)

// GuardLoopback is for a server on loopback that asks for no credential. It keeps another site's page from using
// it through a browser on the same machine: by sending a request across origins, or by pointing its own name there.
func GuardLoopback(next http.Handler, alsoKnownAs string) http.Handler {
	next = new(http.CrossOriginProtection).Handler(next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		host := (&url.URL{Host: r.Host}).Hostname()
		if _, err := netip.ParseAddr(host); err != nil && !strings.EqualFold(host, "localhost") && !strings.EqualFold(host, alsoKnownAs) {
			http.Error(w, "this server does not go by that name: use its address, or give the name in --advertise", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}
