package rpc

// A Packed message has a binary form of its own, in place of CBOR. That is for the few that carry every append.
//
// A packed request is unpacked by the goroutine that has read it, if its transport calls [Endpoint.Prepare].
// So Unpack must touch nothing but its message, and is the place for any work on the request that needs nothing else.
type Packed interface {
	// Pack appends the message, but for its blobs.
	Pack(b []byte) []byte
	// Unpack undoes Pack, in a message that has only its [Payload]. It must not keep the body.
	Unpack(body []byte) error
}

// An unpacker returns one method's request, or nil if that is malformed.
type unpacker func(body []byte, p Payload) any

// Prepare does the part of [Endpoint.Receive] that needs no loop, and may be left out. Any
// goroutine may call it, once every method with a packed request has its handler.
func (e *Endpoint) Prepare(f *Frame) {
	kind, _, name, body := f.Parse()
	if unpack := e.unpackers[string(name)]; unpack != nil && kind == kindRequest {
		f.request = unpack(body, f.payload())
	}
}
