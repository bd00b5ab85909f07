package direct

import "slices"

// An Output gathers what one goroutine has for many polled connections, so that each poller gets a whole round of it at once.
// A connection obeys in the order of the calls. The zero value is ready.
type Output struct {
	parcels []parcel
}

// A parcel is an output's orders for one poller.
type parcel struct {
	poller *poller
	orders
}

// Send copies a message. Messages that follow each other to one connection go in one write.
// It cannot be refused, but a connection is not read for as long as its caller has not taken what was sent.
func (o *Output) Send(to *PolledConn, message []byte) { o.add(order{conn: to, verb: send}, message) }

// Resume has a paused connection read on.
func (o *Output) Resume(conn *PolledConn) { o.add(order{conn: conn, verb: resume}, nil) }

// End sends a call's status, which is nil for success. The session is then given no more messages, and can send none.
func (o *Output) End(conn *PolledConn, status error) { o.add(ending(conn, status)) }

func (o *Output) add(next order, payload []byte) {
	i := slices.IndexFunc(o.parcels, func(p parcel) bool { return p.poller == next.conn.poller })
	if i < 0 {
		i, o.parcels = len(o.parcels), append(o.parcels, parcel{poller: next.conn.poller})
	}
	o.parcels[i].add(next, payload)
}

// Flush hands everything to the pollers. It does not block.
func (o *Output) Flush() {
	for i := range o.parcels {
		if p := &o.parcels[i]; len(p.list) > 0 {
			p.poller.postAll(&p.orders)
		}
	}
}

// An order is something that a connection's poller is to do.
type order struct {
	conn *PolledConn
	verb verb
	// size is how many bytes of frames go with the order. For adopt it is the descriptor.
	size int
}

type verb uint8

const (
	adopt verb = iota
	serve
	resume
	hangUp
	// These have frames.
	send
	succeed
	fail
)

func ending(conn *PolledConn, status error) (order, []byte) {
	if status == nil {
		return order{conn: conn, verb: succeed}, nil
	}
	return order{conn: conn, verb: fail}, encodeStatus(status)
}

// orders are a list of those, and their frames one after another.
type orders struct {
	list   []order
	frames []byte
}

func (o *orders) add(next order, payload []byte) {
	if next.verb >= send {
		kind := byte(kindStatus)
		if next.verb == send {
			kind = kindMessage
		}
		start := len(o.frames)
		if o.frames = append(o.frames, make([]byte, headerSize)...); next.conn.stamped {
			o.frames = appendStamp(o.frames, sumOf(kind, payload))
		}
		o.frames = append(o.frames, payload...)
		next.size = len(o.frames) - start
		putHeader(o.frames[start:], kind, next.size-headerSize)
		if last := len(o.list) - 1; last >= 0 && o.list[last].conn == next.conn && o.list[last].verb == send {
			next.size += o.list[last].size
			o.list = o.list[:last]
		}
	}
	o.list = append(o.list, next)
}

func (o *orders) reset() {
	clear(o.list)
	o.list, o.frames = o.list[:0], reuse(o.frames)
}

// reuse empties a buffer, and lets go of one that a burst has made large.
func reuse(b []byte) []byte {
	if cap(b) > 1<<20 {
		return nil
	}
	return b[:0]
}
