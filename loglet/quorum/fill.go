package quorum

import (
	"github.com/switchyard-log/switchyard/internal/disk"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// Fill asks each member what it holds, and sends it the rest.
func (q *Loglet) Fill(t *loop.Task, p loglet.Placement, length loglet.Offset, source loglet.Source) error {
	return loop.Each(t, p.Members, func(t *loop.Task, _ int, m loglet.Member) error {
		reply, err := heldMethod.Call(t, q.endpoint, m.Node, &memberRequest{Member: m}, callTimeout)
		if err != nil {
			return err
		}
		var at loglet.Offset
		for _, held := range append(reply.Held, disk.Range{From: length, To: length}) {
			for gapEnd := min(held.From, length); at < gapEnd; {
				request := &writeRequest{Member: m, From: at, Commit: length}
				if request.Blobs, err = source(t, at, gapEnd); err != nil {
					return err
				}
				if _, err := fillMethod.Call(t, q.endpoint, m.Node, request, callTimeout); err != nil {
					return err
				}
				at += loglet.Offset(len(request.Blobs))
			}
			at = max(at, held.To)
		}
		return nil
	})
}
