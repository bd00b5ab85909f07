package httpapi

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
)

var errStarting = api.Errorf(api.Error_UNKNOWN, "this node is starting, and has not yet found its cluster")

// starting is errStarting for a call.
func (s *Site) starting() error {
	if s.config.WhyNotReady == nil {
		return errStarting
	}
	return api.Errorf(errStarting.Code, "%s%s", errStarting.Message, s.config.WhyNotReady())
}

// probe tells anyone whether a check passes. Why not may name logs and clients, and so is not for anyone.
func (s *Site) probe(check func() error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := check(); err != nil {
			if _, denied := s.authorize(r, auth.Metrics); denied != nil && err != error(errStarting) {
				err = errors.New("not ok: an access token that grants metrics shows why")
			}
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		} else {
			fmt.Fprintln(w, "ok")
		}
	}
}

func (s *Site) serving() error {
	switch {
	case s.node.Load() == nil:
		return errStarting
	case s.draining.Load():
		return errors.New("this node is stopping")
	}
	return nil
}

// live passes while the node waits for its cluster, which a restart would not hasten.
func (s *Site) live() error {
	if n := s.node.Load(); n != nil {
		return n.monitor.Live()
	}
	return nil
}

func (s *Site) ready() error {
	if err := s.serving(); err != nil {
		return err
	}
	return s.node.Load().monitor.Ready()
}

func (s *Site) healthy() error {
	if err := s.serving(); err != nil {
		return err
	}
	return s.node.Load().monitor.Healthy()
}
