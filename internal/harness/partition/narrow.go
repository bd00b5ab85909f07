package partition

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A narrow is a slow stretch that some links share. Their connections take turns, a packet at a time, and lose nothing.
type narrow struct {
	// perByte is zero once it has been lifted.
	perByte atomic.Int64

	mu   sync.Mutex
	free time.Time
}

const packetBytes = 1500

// write sends at once if w is nil.
func (w *narrow) write(to net.Conn, data []byte) error {
	if w == nil {
		_, err := to.Write(data)
		return err
	}
	for packet := range slices.Chunk(data, packetBytes) {
		w.mu.Lock()
		if now := time.Now(); w.free.Before(now) {
			w.free = now
		}
		w.free = w.free.Add(time.Duration(int64(len(packet)) * w.perByte.Load()))
		wait := time.Until(w.free)
		w.mu.Unlock()
		time.Sleep(wait)
		if _, err := to.Write(packet); err != nil {
			return err
		}
	}
	return nil
}

// Narrow has some links share so many bytes a second, until the function that it returns is called.
func (n *Network) Narrow(links []Link, bytesPerSecond int) (lift func()) {
	w := new(narrow)
	w.perByte.Store(int64(time.Second) / int64(bytesPerSecond))
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, l := range links {
		n.narrows[l] = w
	}
	return func() {
		w.perByte.Store(0)
		n.mu.Lock()
		defer n.mu.Unlock()
		for _, l := range links {
			delete(n.narrows, l)
		}
	}
}
