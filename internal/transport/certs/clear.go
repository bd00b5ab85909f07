package certs

import (
	"fmt"
	"io"
	"log"
	"net"
	"net/http"

	"google.golang.org/grpc/codes"
)

// RequireLoopback is for a process that would serve in the clear. It refuses an
// address that other machines can reach.
func RequireLoopback(listen string) error {
	host, _, _ := net.SplitHostPort(listen)
	if host == "localhost" || net.ParseIP(host).IsLoopback() {
		return nil
	}
	return fmt.Errorf("%s is open to other machines, and nothing guards it: give --certs (see 'switchyard certs --help'), or --insecure to let anyone in", listen)
}

// demandTLS tells a caller that speaks gRPC or HTTP in the clear what is wrong, in
// its own protocol. It returns when the connection ends.
func demandTLS(c net.Conn) {
	const advice = "this port needs TLS: a client needs the cluster's ca.crt (--ca, or https://), and a node needs --certs"
	one := oneConn{c.LocalAddr(), make(chan net.Conn, 1)}
	one.conns <- c
	server := http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.ProtoMajor == 1 {
				w.Header().Set("Connection", "close")
				http.Error(w, advice, http.StatusBadRequest)
				return
			}
			w.Header().Set("Content-Type", "application/grpc")
			w.Header().Set("Grpc-Status", fmt.Sprint(int(codes.Unauthenticated)))
			w.Header().Set("Grpc-Message", advice)
		}),
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				close(one.conns)
			}
		},
		Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxConcurrentStreams: 8, MaxReadFrameSize: 16 << 10},
		MaxHeaderBytes: 16 << 10, ErrorLog: log.New(io.Discard, "", 0),
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	_ = server.Serve(one)
}

type oneConn struct {
	addr  net.Addr
	conns chan net.Conn
}

func (l oneConn) Accept() (net.Conn, error) {
	if c, ok := <-l.conns; ok {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (l oneConn) Addr() net.Addr { return l.addr }
func (oneConn) Close() error     { return nil }
