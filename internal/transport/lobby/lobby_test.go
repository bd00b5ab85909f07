package lobby

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWhoMakesWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from := func(ip string) net.Addr { return &net.TCPAddr{IP: net.ParseIP(ip), Port: 1} }
		l := Lobby[string]{Grace: time.Second}
		expel := func(newcomer string) string {
			conn, _ := l.Expel(from(newcomer))
			return conn
		}
		honest := l.Enter("honest", from("10.0.0.1"))
		l.Spoke(l.Enter("first", from("fd00::1")))
		l.Spoke(l.Enter("second", from("fd00::2")))
		l.Spoke(l.Enter("third", from("fd00::3")))
		l.Enter("silent", from("fd00::4"))

		require.Equal(t, "silent", expel("fd00::5"))
		require.Empty(t, expel("fd00::5"), "its own host's are too young")
		require.Equal(t, "first", expel("10.0.0.2"))
		time.Sleep(time.Second)
		require.Equal(t, "second", expel("fd00::5"))
		l.Leave(honest)
		l.Leave(honest)
		require.Equal(t, "third", expel("10.0.0.2"))
		require.Empty(t, expel("10.0.0.2"))
		require.Zero(t, l.Len())
		require.Empty(t, l.hosts)
	})
}
