package prefetch

import (
	"crypto/tls"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASpanHasEveryLineThatAnObjectTouches(t *testing.T) {
	require.EqualValues(t, 0x1000|1, span(0x1000, 64))
	require.EqualValues(t, 0x1000|2, span(0x103f, 2))
	require.EqualValues(t, 0x1000|maxLines, span(0x1000, 1<<20))
	require.EqualValues(t, 0x1000|1, span(0x1000, 1<<20).First())
	require.Zero(t, Of[int](nil).First())
	require.Zero(t, Slice([]byte{}))
}

func TestMemoryThatIsNotThereMayBeFetched(t *testing.T) {
	require.NotPanics(t, func() { All([]Span{0, span(64, 1000), span(^uintptr(0)-100, 1000)}) })
}

func TestAPathStopsAtWhatIsNilOrMissing(t *testing.T) {
	type link struct {
		next any
		_    [lineBytes]byte
	}
	last := &link{next: (*link)(nil)}
	first := &link{next: last}
	require.Equal(t, []Span{Of(first), Of(last)}, Path(nil, first, "next", "next", "next"))
	require.Equal(t, []Span{Of(first)}, Path([]Span{Of(first)}, first, "other", "next"))
	require.Empty(t, TLSRead(nil, nil))
}

func TestTheFieldsOfATLSConnectionAreStillThere(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	conn, err := tls.Dial("tcp", server.Listener.Addr().String(), &tls.Config{InsecureSkipVerify: true})
	require.NoError(t, err)
	defer conn.Close()
	// Each has the connection, what is beneath it, and a cipher with its wrapper. To read also takes the buffer.
	require.Len(t, TLSWrite(nil, conn), 4)
	require.Len(t, TLSRead(nil, conn), 5)
}
