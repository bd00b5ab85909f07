//go:build !race

package direct

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPolledMessageMakesAlmostNoGarbage(t *testing.T) {
	inTheClearAndByTLS(t, func(t *testing.T, l *lot) {
		c, message := l.call(), frame(kindMessage, make([]byte, 1100))
		echoed := make([]byte, len(message))
		var err error
		objects := testing.AllocsPerRun(2000, func() {
			if _, err = c.conn.Write(message); err == nil {
				_, err = io.ReadFull(c.in, echoed)
			}
		})
		require.NoError(t, err)
		// Each time that crypto/tls turns to its connection it allocates 24 bytes: twice in the server, and once in this client.
		if l.tls != nil {
			objects -= 3
		}
		require.LessOrEqual(t, objects, 0.0)
	})
}
