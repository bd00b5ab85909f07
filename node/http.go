package node

import (
	"fmt"
	"net/http"
	"time"
)

func (n *Node) serveHTTP() error {
	listener, err := n.listen(httpPort)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		select {
		case <-n.ready:
			if !n.draining.Load() {
				fmt.Fprintln(w, "ok")
				return
			}
		default:
		}
		http.Error(w, "not serving", http.StatusServiceUnavailable)
	})
	httpServer := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	n.onClose(func() { httpServer.Close() })
	go func() { n.cancel(httpServer.Serve(listener)) }()
	return nil
}
