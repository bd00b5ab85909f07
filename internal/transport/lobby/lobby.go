// Package lobby keeps the connections that have not shown a credential yet, and says which to close when there are too many.
//
// To turn the newcomer away would let whoever came first keep everyone out. An honest caller needs its seat for
// only a moment. So the one to go is the oldest, of the host that has most.
package lobby

import (
	"container/list"
	"net"
	"net/netip"
	"time"
)

// A Lobby holds connections of some type. The zero value is ready. It is not safe for concurrent use.
type Lobby[Conn any] struct {
	// Grace is how long a connection that has begun to speak does not make way for another from its own host.
	// When thousands of honest clients connect at once, each would otherwise be closed before it had finished.
	Grace time.Duration

	hosts   map[netip.Addr]*host
	busiest *host // or one that was lately
	seats   int
}

type host struct {
	address          netip.Addr
	silent, speaking list.List // of seats, the oldest first
}

func (h *host) seats() int {
	if h == nil {
		return 0
	}
	return h.silent.Len() + h.speaking.Len()
}

// A Seat is one connection's.
type Seat[Conn any] struct {
	conn  Conn
	since time.Time
	host  *host
	queue *list.List // nil once it has left
	place *list.Element
}

// hostOf takes a network of IPv6 for one host, since a machine may have all its addresses.
func hostOf(remote net.Addr) netip.Addr {
	tcp, _ := remote.(*net.TCPAddr)
	address := tcp.AddrPort().Addr().Unmap()
	if network, err := address.Prefix(64); err == nil {
		return network.Addr()
	}
	return address
}

// Len is how many connections have a seat.
func (l *Lobby[Conn]) Len() int { return l.seats }

// Enter gives a connection a seat.
func (l *Lobby[Conn]) Enter(conn Conn, remote net.Addr) *Seat[Conn] {
	address := hostOf(remote)
	if l.hosts == nil {
		l.hosts = map[netip.Addr]*host{}
	}
	h := l.hosts[address]
	if h == nil {
		h = &host{address: address}
		l.hosts[address] = h
	}
	seat := &Seat[Conn]{conn: conn, since: time.Now(), host: h, queue: &h.silent}
	seat.place = h.silent.PushBack(seat)
	if l.seats++; h.seats() > l.busiest.seats() {
		l.busiest = h
	}
	return seat
}

// Spoke notes that a connection has sent something. Those that have not go before it.
func (l *Lobby[Conn]) Spoke(seat *Seat[Conn]) {
	if h := seat.host; seat.queue == &h.silent {
		h.silent.Remove(seat.place)
		seat.queue, seat.place = &h.speaking, h.speaking.PushBack(seat)
	}
}

// Leave gives up a seat, if there is one.
func (l *Lobby[Conn]) Leave(seat *Seat[Conn]) {
	if seat == nil || seat.queue == nil {
		return
	}
	seat.queue.Remove(seat.place)
	seat.queue = nil
	if l.seats--; seat.host.seats() == 0 {
		delete(l.hosts, seat.host.address)
	}
}

// Expel takes away a seat for the sake of a newcomer, if it can, and returns the connection for the caller to close.
func (l *Lobby[Conn]) Expel(newcomer net.Addr) (conn Conn, ok bool) {
	// A sample will do: a host that keeps coming is found as it enters.
	sample := 16
	for _, h := range l.hosts {
		if h.seats() > l.busiest.seats() {
			l.busiest = h
		}
		if sample--; sample == 0 {
			break
		}
	}
	if l.busiest.seats() == 0 {
		return conn, false
	}
	oldest := l.busiest.silent.Front()
	if oldest == nil {
		oldest = l.busiest.speaking.Front()
	}
	seat := oldest.Value.(*Seat[Conn])
	if seat.queue == &l.busiest.speaking && l.busiest.address == hostOf(newcomer) && time.Since(seat.since) < l.Grace {
		return conn, false
	}
	l.Leave(seat)
	return seat.conn, true
}
