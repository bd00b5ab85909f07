package direct

import (
	"context"
	"io"
	"syscall"

	"github.com/switchyard-log/switchyard/api"
)

const (
	// A connection reads small messages through a buffer of this size, which is not its own. A connection that is paused keeps no more than this.
	turnBuffer = 4 << 10
	// After it has read turnBytes, the other connections have their turn.
	turnBytes = 2 * api.CoalesceBytes
)

// input is how far a polled connection has got with its caller's frames. Between messages it holds no memory.
type input struct {
	// unparsed is part of a header, or the frames that had arrived behind one that must wait.
	unparsed []byte
	// arriving is the start of a message that is to have size bytes, and is nil between messages.
	arriving []byte
	size     int
	// expected is set if the session has waited for the first message in unparsed.
	expected bool
	// credit is as in [framedConn].
	credit int
	// turn is how much more may be read before the other connections are served.
	turn int
	// discarding is set after the caller's last message.
	discarding bool
}

// receive gives the session the messages that have arrived, up to one that must wait.
func (p *PolledConn) receive(r *round) (wait func(context.Context)) {
	data := r.buffer[:copy(r.buffer, p.unparsed)]
	p.turn = turnBytes
	for err := error(nil); ; {
		data, wait = p.parse(data, r)
		if wait != nil || err != nil {
			p.unparsed = clone(data)
			if wait == nil && err != syscall.EAGAIN {
				p.lost(err)
			}
			return wait
		}
		var n int
		if p.arriving == nil {
			kept := copy(r.buffer, data)
			n, err = p.conn.Read(r.buffer[kept:])
			data = r.buffer[:kept+n]
		} else {
			if len(p.arriving) == cap(p.arriving) {
				p.grow(p.arriving)
			}
			n, err = p.conn.Read(p.arriving[len(p.arriving):cap(p.arriving)])
			p.arriving = p.arriving[:len(p.arriving)+n]
		}
		p.credit = min(p.credit+n, api.MaxMessageBytes)
	}
}

// parse hands on the messages that are whole, and returns the bytes that it has not used.
func (p *PolledConn) parse(data []byte, r *round) (rest []byte, wait func(context.Context)) {
	if message := p.arriving; message != nil && len(message) == p.size {
		p.arriving = nil
		if p.size > firstCredit {
			p.meter.Reserve(0)
		}
		wait = r.add(p.session.Receive(message))
	}
	for wait == nil && !p.discarding && len(data) >= headerSize {
		kind, size := parseHeader(data)
		if kind == kindMessage && size <= api.MaxMessageBytes && headerSize+size > len(data) && !p.expected {
			wait = p.session.Expect(size)
			if wait != nil {
				p.expected = true
				return data, wait
			}
		}
		p.expected = false
		data = data[headerSize:]
		switch {
		case size > api.MaxMessageBytes:
			p.discardAfter(tooLarge(api.MaxMessageBytes))
		case kind == kindEnd:
			p.discardAfter(io.EOF)
		case kind != kindMessage:
			p.discardAfter(notAMessage(kind))
		case size > len(data):
			p.size = size
			p.grow(data)
			return nil, nil
		default:
			wait, data = r.add(p.session.Receive(clone(data[:size]))), data[size:]
		}
	}
	if p.discarding {
		return nil, nil
	}
	return data, wait
}

func (p *PolledConn) discardAfter(why error) {
	p.discarding = true
	p.session.ReceiveEnd(why)
}

// grow gives the start of a message as much more room as the connection has credit for. See [framedConn.readOnCredit].
func (p *PolledConn) grow(start []byte) {
	room := min(p.size, len(start)+p.credit)
	if p.size > firstCredit {
		p.meter.Reserve(room)
	}
	grown := make([]byte, room)
	p.arriving = grown[:copy(grown, start)]
}
