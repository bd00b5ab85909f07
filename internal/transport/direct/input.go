package direct

import (
	"io"
	"syscall"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/process/buffer"
)

const (
	// A connection reads small messages through a buffer of this size, which is its poller's. A connection that is paused keeps no more than this.
	turnBuffer = 4 << 10
	// After it has read turnBytes, the other connections have their turn.
	turnBytes = 2 * api.CoalesceBytes
)

// input is how far a polled connection has got with its caller's frames. Between messages it holds no memory.
type input struct {
	// unparsed is part of a header, or the frames that had arrived behind one that must wait.
	unparsed []byte
	// arriving is the start of a message that is to have size bytes, and is nil between messages.
	arriving *buffer.Buffer
	size     int
	// credit is as in [framedConn].
	credit int
	// turn is how much more may be read before the other connections are served.
	turn int
	// expected is set if the session has been told of the first message in unparsed.
	expected bool
	// finished is set once the caller has sent its end, and discarding if nothing that it sends from now on matters.
	finished, discarding bool
}

// receive gives the session the messages that have arrived, up to one that must wait. It takes about so many bytes from the socket at most.
func (p *PolledConn) receive(turn int) {
	room, data := p.poller.buffer, p.unparsed
	p.turn = turn
	for err := error(nil); ; {
		if data = p.parse(data); p.paused || err != nil {
			p.unparsed = clone(data)
			if p.transmitSealed(); !p.paused && err != syscall.EAGAIN {
				p.lost(err)
			}
			return
		}
		var n int
		if p.arriving == nil {
			kept := copy(room, data)
			n, err = p.read(room[kept:])
			data = room[:kept+n]
		} else {
			if len(p.arriving.B) == cap(p.arriving.B) {
				p.grow(p.arriving.B)
			}
			start := p.arriving.B
			n, err = p.read(start[len(start):cap(start)])
			p.arriving.B = start[:len(start)+n]
		}
		p.credit = min(p.credit+n, api.MaxMessageBytes)
	}
}

func (p *PolledConn) read(b []byte) (int, error) {
	if p.link.secured != nil {
		return p.link.secured.Read(b)
	}
	return p.readSocket(b)
}

// parse hands on the messages that are whole, and returns the bytes that it has not used.
func (p *PolledConn) parse(data []byte) (rest []byte) {
	if p.arriving != nil && len(p.arriving.B) == p.size {
		p.deliver(p.arriving.B)
		p.dropArriving()
	}
	for !p.paused && !p.finished && !p.discarding && len(data) >= headerSize {
		kind, size := parseHeader(data)
		if kind == kindMessage && size <= api.MaxMessageBytes && headerSize+size > len(data) && !p.expected && !p.session.Expect(size) {
			p.expected, p.paused = true, true
			return data
		}
		p.expected = false
		data = data[headerSize:]
		switch {
		case size > api.MaxMessageBytes:
			p.discardAfter(tooLarge(api.MaxMessageBytes))
		case kind == kindEnd && size == 0 && p.reusable:
			p.finished = true
			p.session.ReceiveEnd(io.EOF)
		case kind == kindEnd:
			p.discardAfter(io.EOF)
		case kind != kindMessage:
			p.discardAfter(notAMessage(kind))
		case size > len(data):
			p.size = size
			p.grow(data)
			return nil
		default:
			p.deliver(data[:size:size])
			data = data[size:]
		}
	}
	if p.discarding {
		return nil
	}
	p.paused = p.paused || p.finished // What follows the end is the next call's.
	return data
}

// deliver gives the session a message, unless that has changed on its way.
func (p *PolledConn) deliver(payload []byte) {
	message, err := p.link.stamping.open(kindMessage, payload)
	if err != nil {
		p.discardAfter(err)
		return
	}
	if p.arriving != nil {
		p.arriving.B = message
	}
	p.paused = !p.session.Receive(message)
}

// Keep may be called from [Session.Receive], and returns a buffer with its message. A large one is not copied.
func (p *PolledConn) Keep(message []byte) *buffer.Buffer {
	if p.arriving != nil {
		return p.arriving.Retain()
	}
	return buffer.Copy(message)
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
	grown := buffer.Get(room)
	grown.B = grown.B[:copy(grown.B, start):room]
	p.arriving.Release()
	p.arriving = grown
}

func (p *PolledConn) dropArriving() {
	if p.arriving == nil {
		return
	}
	p.arriving.Release()
	if p.arriving = nil; p.size > firstCredit {
		p.meter.Reserve(0)
	}
}
