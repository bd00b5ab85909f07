package buffer

import (
	"bytes"
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"
)

func TestEachSizeHasTheSmallestClassThatHoldsIt(t *testing.T) {
	lastClass, lastSize := classOf(0)
	for n := 1; n <= MaxPooled; n++ {
		class, size := classOf(n)
		if n <= lastSize && (class != lastClass || size != lastSize) || n > lastSize && (class != lastClass+1 || size < n || size > n+n/4) {
			t.Fatalf("%d bytes have class %d of %d bytes, after class %d of %d", n, class, size, lastClass, lastSize)
		}
		lastClass, lastSize = class, size
	}
	require.Equal(t, len(pools)-1, lastClass)
}

func TestBytesLastUntilTheLastReleaseAndAreThenPoisoned(t *testing.T) {
	for _, size := range []int{1, 5000, MaxPooled + 1} {
		want := bytes.Repeat([]byte{7}, size)
		b := Copy(want)
		data := b.B
		Refs{b, nil, b}.Retain().Release()
		b.Retain().Refs().Release()
		require.True(t, bytes.Equal(want, data))
		b.Release()
		require.Equal(t, size, bytes.Count(data, []byte{Poison}))
	}
}

func TestAReleaseTooManyPanics(t *testing.T) {
	for _, misuse := range []func(*Buffer){(*Buffer).Release, func(b *Buffer) { b.Retain() }} {
		b := Get(1)
		b.Release()
		require.Panics(t, func() { misuse(b) })
	}
}

func TestABufferThatOutgrewItsArrayLeavesTheNewOneAlone(t *testing.T) {
	b := Get(0)
	b.B = append(b.B, make([]byte, 1000)...)
	grown := b.B
	b.Release()
	require.Equal(t, make([]byte, 1000), grown)
}

func TestReuseAllocatesNothing(t *testing.T) {
	if !reusing {
		t.Skip("nothing is reused under the race detector")
	}
	require.Zero(t, testing.AllocsPerRun(100, func() { Get(3000).Refs().Release() }))
}

func TestTheCollectorTakesIdleAndForgottenBuffers(t *testing.T) {
	idle, forgotten := Get(1<<20), weak.Make(Get(1<<20))
	pooled := weak.Make(idle)
	idle.Release()
	for range 3 {
		runtime.GC()
	}
	require.Nil(t, pooled.Value())
	require.Nil(t, forgotten.Value())
}
