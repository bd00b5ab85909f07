package rpc

// Tell is [Method.Send] to a node that may be this one.
func (m Method[Req, Resp]) Tell(e *Endpoint, to string, req *Req) {
	if to != e.Name {
		m.Send(e, to, req)
		return
	}
	retained(req)
	e.Soon(func() { e.local[m.Name].(Handler[Req, Resp])(to, req, nil) })
}
