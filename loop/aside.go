package loop

import "time"

// Suppose that a commit makes answers for eight nodes. To write them on the loop would hold up all that is behind, for 15 µs
// each. To wake a goroutine for each costs more than the writes do. So whoever has run the loop does such work once it has
// let go: nobody is woken, and nobody waits. Only if the loop finds no rest within asidePatience does a worker get the work.
const asidePatience = 100 * time.Microsecond

// Aside runs f off the loop, after the loop's present work and usually on the same goroutine. It is for work that takes
// a short time and never blocks. It may be called from anywhere, and runs f before it returns if the loop is idle.
func (l *Live) Aside(f func()) {
	l.mu.Lock()
	running := l.running
	if running {
		l.aside = l.aside.then(f)
	}
	l.mu.Unlock()
	if !running {
		f()
	}
}

// A sequel is what has been put aside, or nil.
type sequel func()

func (s sequel) then(f func()) sequel {
	if s == nil {
		return f
	}
	return func() { s(); f() }
}

func (s sequel) run() {
	if s != nil {
		s()
	}
}
