package web

import (
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"google.golang.org/grpc/peer"

	"github.com/switchyard-log/switchyard/api"
)

// An Access is what a request asks to be allowed.
type Access int

// The kinds of access. Public routes give away nothing but the node's health.
const (
	Public Access = iota
	Metrics
	Read
	Append
	Admin
)

// guard is the one way in: every route is behind it.
func (s *Site) guard(need Access, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'; form-action 'none'; base-uri 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		if address, err := netip.ParseAddrPort(r.RemoteAddr); err == nil {
			r = r.WithContext(peer.NewContext(r.Context(), &peer.Peer{Addr: net.TCPAddrFromAddrPort(address)}))
		}
		// Probes and scrapers come by whatever name their discovery gave them.
		if need > Metrics {
			if err := s.checkOrigin(r); err != nil {
				fail(w, err)
				return
			}
		}
		if need > Public && s.config.Authorize != nil {
			ctx, err := s.config.Authorize(r, need)
			if err != nil {
				fail(w, err)
				return
			}
			r = r.WithContext(ctx)
		}
		next.ServeHTTP(w, r)
	})
}

var crossOrigin http.CrossOriginProtection

// checkOrigin keeps another site's page from using an operator's browser: by
// sending a request across origins, or by pointing its own name at this node.
func (s *Site) checkOrigin(r *http.Request) error {
	host := (&url.URL{Host: r.Host}).Hostname()
	known := func(name string) bool { return strings.EqualFold(name, host) }
	if _, err := netip.ParseAddr(host); err != nil && !known("localhost") && !slices.ContainsFunc(s.config.Hosts, known) {
		return api.Errorf(api.Error_FORBIDDEN, "this node does not go by the name %.200q: use its address, or list the name in --http-hosts", host)
	}
	if crossOrigin.Check(r) != nil {
		return api.Errorf(api.Error_FORBIDDEN, "a page of another site may not change anything here")
	}
	return nil
}
