// Package prefetch asks the processor for memory shortly before that memory is used.
//
// A node has thousands of connections that each send a few times a second, so the dozen objects of the one that sends next are in no cache.
// Code that follows pointers waits for each object in turn, and in a virtual machine each wait takes half a microsecond.
// A processor that is given all the addresses beforehand waits for them together.
//
// A prefetch is only a hint. It reads nothing that a program can see and cannot fault, so an address that is out of date does no harm.
package prefetch

import (
	"reflect"
	"slices"
	"unsafe"
)

// A Span is some consecutive cache lines: the address of the first, with their number in its low bits.
// It does not keep its object alive. The zero value is empty.
type Span uintptr

const (
	lineBytes = 64
	// The processor sees for itself that a longer object is being read in order.
	maxLines = 20
)

func span(address, size uintptr) Span {
	if address == 0 || size == 0 {
		return 0
	}
	return Span(address&^(lineBytes-1) | min((address%lineBytes+size+lineBytes-1)/lineBytes, maxLines))
}

// Of returns the span of an object, which may be nil. It does not touch the object.
func Of[T any](object *T) Span { return span(uintptr(unsafe.Pointer(object)), unsafe.Sizeof(*object)) }

// Slice returns the span of a slice's first items.
func Slice[T any](items []T) Span {
	first := unsafe.SliceData(items)
	return span(uintptr(unsafe.Pointer(first)), uintptr(len(items))*unsafe.Sizeof(*first))
}

// First returns the span's first cache line.
func (s Span) First() Span { return s&^(lineBytes-1) | min(s%lineBytes, 1) }

// Fetch starts to load the span into the cache, and does not wait for it.
func (s Span) Fetch() { fetch(uintptr(s)&^(lineBytes-1), uintptr(s)%lineBytes) }

// All fetches several spans.
func All(spans []Span) {
	for _, s := range spans {
		s.Fetch()
	}
}

// Path appends the spans of an object and of all that is met on the way through the named fields, which may be private
// to another package. It leaves out spans that the list has, and stops at a field that is nil or does not exist.
// Nobody may be changing those fields meanwhile.
func Path(spans []Span, object any, fields ...string) []Span {
	for v := reflect.ValueOf(object); ; {
		switch kind := v.Kind(); {
		case kind == reflect.Interface:
			v = v.Elem()
		case kind == reflect.Pointer:
			spans, v = include(spans, span(v.Pointer(), v.Type().Elem().Size())), v.Elem()
		case kind == reflect.Slice:
			return include(spans, span(v.Pointer(), uintptr(v.Cap())*v.Type().Elem().Size()))
		case kind == reflect.Struct && len(fields) > 0:
			v, fields = v.FieldByName(fields[0]), fields[1:]
		default:
			return spans
		}
	}
}

func include(spans []Span, s Span) []Span {
	if s == 0 || slices.Contains(spans, s) {
		return spans
	}
	return append(spans, s)
}

// TLSRead appends what a [crypto/tls.Conn] touches to read one record. Its handshake must be over.
// If a release of Go renames these fields, only speed is lost, and a test says so.
func TLSRead(spans []Span, conn any) []Span {
	return Path(Path(Path(spans, conn, "conn"), conn, "rawInput", "buf"), conn, "in", "cipher", "aead")
}

// TLSWrite is like [TLSRead].
func TLSWrite(spans []Span, conn any) []Span {
	return Path(Path(spans, conn, "out", "cipher", "aead"), conn, "conn")
}

// Group is how many items of a list are worth fetching together. The objects of many more would push each other out of the cache.
const Group = 8
