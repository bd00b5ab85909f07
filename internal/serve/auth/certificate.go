package auth

import (
	"context"
	"crypto/x509"
	"encoding/base64"
	"net"
	"net/http"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/transport/certs"
)

// Some of etcd's clients, such as kube-apiserver, cannot send an access token. The
// config database lets them in by the common name of a client certificate.

// identify finds the caller by its access token, or if it sent none by its certificate. A node's does not count, since it may have retired.
func (a *Authorizer) identify(token string, certificate *x509.Certificate) (*Caller, error) {
	if token != "" || certificate == nil || certs.IsNode(certificate) || a.Certified[certificate.Subject.CommonName] == nil {
		return a.Keyring.Authenticate(token)
	}
	// The handshake checked the date, but a connection can last longer than a certificate.
	name := certificate.Subject.CommonName
	if time.Now().After(certificate.NotAfter) {
		return nil, certificateExpired(name)
	}
	return &Caller{name, a.Certified[name], validity{name, certificate.NotAfter.Unix()}.context()}, nil
}

func certificateExpired(name string) error {
	return api.Errorf(api.Error_UNAUTHENTICATED, "the certificate of %s has expired", name)
}

// A validity is a certificate's holder and its end, in seconds since 1970.
type validity struct {
	name string
	end  int64
}

// validities has a context for each certificate that has been shown and has not expired, so that all its calls share one timer.
var validities sync.Map

// context ends when the certificate expires.
func (v validity) context() context.Context {
	if known, ok := validities.Load(v); ok {
		return known.(context.Context)
	}
	valid, lapse := context.WithCancelCause(context.Background())
	validities.Store(v, valid)
	time.AfterFunc(time.Until(time.Unix(v.end, 0)), func() {
		lapse(certificateExpired(v.name))
		validities.Delete(v)
	})
	return valid
}

// certificateHeader carries a verified certificate from a gateway to the server behind it.
const certificateHeader = "switchyard-certificate"

func (a *Authorizer) certificateOf(ctx context.Context, call *tap.Info) *x509.Certificate {
	if a.behindGateway {
		if values := call.Header[certificateHeader]; len(values) == 1 {
			raw, _ := base64.StdEncoding.DecodeString(values[0])
			certificate, _ := x509.ParseCertificate(raw)
			return certificate
		}
	} else if p, ok := peer.FromContext(ctx); ok {
		if info, ok := p.AuthInfo.(credentials.TLSInfo); ok && len(info.State.VerifiedChains) > 0 {
			return info.State.VerifiedChains[0][0]
		}
	}
	return nil
}

// BehindGateway puts the authorizer on a server that only a grpc-gateway in this process can
// reach. That gateway must be served through [Authorizer.GuardGateway].
func (a *Authorizer) BehindGateway() []grpc.ServerOption {
	inner := *a
	inner.behindGateway = true
	return []grpc.ServerOption{grpc.InTapHandle(inner.Authenticate), grpc.ChainUnaryInterceptor(inner.Unary), grpc.ChainStreamInterceptor(inner.Stream)}
}

// GuardGateway has an HTTP server turn away whoever may not read the database, except
// from the open paths, and pass each caller's certificate on to the authorizer behind it.
func (a *Authorizer) GuardGateway(server *http.Server, open ...string) {
	type connKey struct{}
	attach := server.ConnContext
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		if attach != nil {
			ctx = attach(ctx, conn)
		}
		return context.WithValue(ctx, connKey{}, conn)
	}
	next, guarded := server.Handler, http.NewServeMux()
	for _, path := range open {
		guarded.Handle(path, next)
	}
	guarded.HandleFunc("/", func(w http.ResponseWriter, req *http.Request) {
		certificate := certs.Shown(req.Context().Value(connKey{}).(net.Conn))
		caller, err := a.identify(req.Header.Get("Authorization"), certificate)
		if cannotTell(err) {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		} else if err != nil {
			http.Error(w, err.Error(), http.StatusUnauthorized)
			return
		}
		a.recognize(req.Context(), caller.Principal())
		if err := caller.Require(DBRead, a.Log); err != nil {
			http.Error(w, err.Error(), http.StatusForbidden)
			return
		}
		// This replaces whatever the caller has put in the header itself.
		var raw []byte
		if certificate != nil {
			raw = certificate.Raw
		}
		req.Header.Set("Grpc-Metadata-"+certificateHeader, base64.StdEncoding.EncodeToString(raw))
		next.ServeHTTP(w, req)
	})
	server.Handler = guarded
}
