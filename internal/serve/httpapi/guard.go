package httpapi

import (
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"google.golang.org/grpc/peer"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/serve/admission"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
	"github.com/switchyard-log/switchyard/internal/serve/overload"
)

// A route is one endpoint. Unless it is public, it needs what it says, and by default [access.Cluster].
type route struct {
	pattern string
	need    auth.Need
	class   admission.Class
	handle  http.HandlerFunc
}

// public is for what gives away nothing but whether the node is well.
const public auth.Need = -1

// admit has every request pass the gate, including those that match no route.
func (s *Site) admit(mux *http.ServeMux, classes map[string]admission.Class) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, pattern := mux.Handler(r)
		class, principal := classes[pattern], ""
		if s.config.Keyring != nil {
			caller, err := s.config.Keyring.Authenticate(r.Header.Get("Authorization"))
			principal = caller.Principal()
			if err != nil { // It gets a public page, or a refusal.
				class = admission.Local
			} else {
				overload.Recognize(r.Context(), principal)
			}
		}
		ticket, err := s.config.Gate.Enter(principal, class, func() string { return r.RemoteAddr })
		if err != nil {
			s.config.Gate.Refuse(principal)
			fail(w, err)
		} else if ticket.Wait(r.Context()) != nil {
			// A client that has only closed its own side still listens, and would take silence for 200 OK.
			fail(w, api.Errorf(api.Error_REFUSED, "the connection was closed while the request waited for its turn; send it again, and keep the connection open"))
		} else {
			mux.ServeHTTP(w, r)
		}
	})
}

// guard checks the caller's origin and grants. Every route is behind it.
func (s *Site) guard(need auth.Need, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'; form-action 'none'; base-uri 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		if address, err := netip.ParseAddrPort(r.RemoteAddr); err == nil {
			r = r.WithContext(peer.NewContext(r.Context(), &peer.Peer{Addr: net.TCPAddrFromAddrPort(address)}))
		}
		// Probes and scrapers come by whatever name their discovery gave them.
		if need != public && need != auth.Metrics {
			if err := s.checkOrigin(r); err != nil {
				fail(w, err)
				return
			}
		}
		if need != public {
			var err error
			if r, err = s.authorize(r, need); err != nil {
				w.Header().Set("WWW-Authenticate", "Bearer")
				w.Header().Set("Connection", "close") // or the answer would wait for the body
				fail(w, err)
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}

// authorize returns the request with its caller, and ends it if the caller's access token lapses.
func (s *Site) authorize(r *http.Request, need auth.Need) (*http.Request, error) {
	if s.config.Keyring == nil {
		return r, nil
	}
	caller, err := s.config.Keyring.Authenticate(r.Header.Get("Authorization"))
	if err == nil {
		err = caller.Require(need, r.PathValue("log"))
	}
	if err != nil {
		return nil, err
	}
	return r.WithContext(caller.Bind(r.Context())), nil
}

var crossOrigin http.CrossOriginProtection

// checkOrigin keeps another site's page from using an operator's browser: by
// sending a request across origins, or by pointing its own name at this node.
func (s *Site) checkOrigin(r *http.Request) error {
	host := (&url.URL{Host: r.Host}).Hostname()
	known := func(name string) bool { return strings.EqualFold(name, host) }
	if _, err := netip.ParseAddr(host); err != nil && !known("localhost") && !slices.ContainsFunc(s.config.Hosts, known) && !s.config.Identity.Covers(host) {
		return api.Errorf(api.Error_FORBIDDEN, "this node does not go by the name %.200q: use its address, or list the name in --http-hosts", host)
	}
	if crossOrigin.Check(r) != nil {
		return api.Errorf(api.Error_FORBIDDEN, "a page of another site may not change anything here")
	}
	return nil
}
