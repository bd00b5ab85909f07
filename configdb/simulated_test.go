package configdb_test

import (
	"sync/atomic"
	_ "unsafe" // for go:linkname
)

// The context of a watch in etcd's client never ends, and its Done returns this channel. A goroutine
// that waits on a channel from outside a simulated test stops that test's clock. A nil channel also
// means that the context never ends, and then no goroutine waits.
//
//go:linkname watchDone go.etcd.io/etcd/client/v3.valCtxCh
var watchDone chan struct{}

func init() {
	if watchDone == nil {
		panic("etcd's client no longer has valCtxCh: remove watchDone if a watch now lets a simulated clock move")
	}
	watchDone = nil
}

// A gate holds up whoever passes while it is locked. Unlike a mutex, it lets a simulated clock move meanwhile.
type gate struct{ opened atomic.Pointer[chan struct{}] }

func (g *gate) Lock() { g.opened.Store(new(make(chan struct{}))) }

func (g *gate) Unlock() { close(*g.opened.Swap(nil)) }

func (g *gate) pass() {
	for opened := g.opened.Load(); opened != nil; opened = g.opened.Load() {
		<-*opened
	}
}
