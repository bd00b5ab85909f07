package quota

import (
	"container/list"
	"strings"
)

// Suppose that one client begins thousands of reads and takes nothing from them. Each keeps its turn
// until it is found to have stalled. If the log's requests waited first come, first served, a new reader
// would wait behind them all, or be refused with them. So sources take turns, and so do each source's
// connections. Only the requests of one connection are served in their order.

// A Client names a connection as "source:port". The source is whatever its connections have in
// common, such as a principal and a host.
type Client string

func (c Client) source() string { return string(c[:max(0, strings.LastIndexByte(string(c), ':'))]) }

// A queue that is full still takes a request from a connection with none in it, within these bounds.
const maxSources, maxConnections = 1024, 256

// A Queue is the requests of one log that wait. The zero value is empty. It is not safe for concurrent use.
type Queue[T any] struct {
	sources turns
	byAge   list.List // of *Place[T]
}

// A Place is a request in a queue.
type Place[T any] struct {
	Request T

	connection  *turns
	inTurn, age *list.Element
}

// turns is one level of a queue: its sources, a source's connections, or a connection's places.
type turns struct {
	order  list.List
	byName map[string]*turns

	name     string
	parent   *turns
	inParent *list.Element
}

func (t *turns) join(name string) *turns {
	child := t.byName[name]
	if child == nil {
		if t.byName == nil {
			t.byName = map[string]*turns{}
		}
		child = &turns{name: name, parent: t}
		t.byName[name], child.inParent = child, t.order.PushBack(child)
	}
	return child
}

func (t *turns) first() *turns { return t.order.Front().Value.(*turns) }

// Len is how many requests wait.
func (l *Queue[T]) Len() int { return l.byAge.Len() }

// Join adds a request.
func (l *Queue[T]) Join(c Client, request T) *Place[T] {
	p := &Place[T]{Request: request, connection: l.sources.join(c.source()).join(string(c))}
	p.inTurn, p.age = p.connection.order.PushBack(p), l.byAge.PushBack(p)
	return p
}

// Next returns the request whose turn it is. The queue must not be empty.
func (l *Queue[T]) Next() *Place[T] { return l.sources.first().first().order.Front().Value.(*Place[T]) }

// Latest is [Queue.Next], but takes the connection that joined last, of the source whose turn it is.
func (l *Queue[T]) Latest() *Place[T] {
	return l.sources.first().order.Back().Value.(*turns).order.Front().Value.(*Place[T])
}

// Oldest returns the request that has waited longest. The queue must not be empty.
func (l *Queue[T]) Oldest() T { return l.byAge.Front().Value.(*Place[T]).Request }

// Serve removes a request that has had its turn, and sends its connection and its source to the back.
func (l *Queue[T]) Serve(p *Place[T]) {
	for t := p.connection; t.parent != nil; t = t.parent {
		t.parent.order.MoveToBack(t.inParent)
	}
	l.Leave(p)
}

// Leave removes a request that has given up.
func (l *Queue[T]) Leave(p *Place[T]) {
	l.byAge.Remove(p.age)
	p.connection.order.Remove(p.inTurn)
	for t := p.connection; t.parent != nil && t.order.Len() == 0; t = t.parent {
		t.parent.order.Remove(t.inParent)
		delete(t.parent.byName, t.name)
	}
}

// Welcomes reports whether a client may join a queue that others have filled.
func (l *Queue[T]) Welcomes(c Client) bool {
	source := l.sources.byName[c.source()]
	if source == nil {
		return l.sources.order.Len() < maxSources
	}
	return source.byName[string(c)] == nil && source.order.Len() < maxConnections
}
