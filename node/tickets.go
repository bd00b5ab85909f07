package node

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/transport/certs"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// ticketKeysMethod gives a node the caller's keys for TLS session tickets, and returns that node's.
var ticketKeysMethod = rpc.Method[certs.TicketKeys, certs.TicketKeys]{Name: "node.ticket_keys"}

// exchangeTicketKeys lets clients resume their sessions at any node. It calls each node once
// for each of this node's keys. A node that restarts has a new key, and so calls all the others.
func (r *incarnation) exchangeTicketKeys(t *loop.Task) {
	endpoint := r.engine.Endpoint
	ticketKeysMethod.Handle(endpoint, func(from string, theirs *certs.TicketKeys, reply func(*certs.TicketKeys, error)) {
		reply(r.identity.ExchangeTicketKeys(from, theirs))
	})
	given := map[string]certs.TicketKey{}
	for ; ; t.Sleep(time.Second) {
		own := r.identity.TicketKeys()
		for _, peer := range r.engine.Peers.All() {
			if name := peer.Name; peer.Up && name != r.config.Name && !slices.Contains(own.Retired, name) && given[name] != own.Keys[0] {
				ticketKeysMethod.Go(endpoint, name, own, time.Second, func(theirs *certs.TicketKeys, err error) {
					if err == nil {
						given[name] = own.Keys[0]
						r.identity.BorrowTicketKeys(name, theirs)
					}
				})
			}
		}
	}
}
