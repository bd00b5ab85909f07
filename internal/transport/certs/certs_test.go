package certs_test

import (
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/transport/certs"
)

// A party is an identity and what it has logged.
type party struct {
	*certs.Identity
	dir string

	mu  sync.Mutex
	log strings.Builder
}

func (p *party) Write(line []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.log.Write(line)
}

func (p *party) logged() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.log.String()
}

func (p *party) requireLogged(t *testing.T, text string) {
	t.Helper()
	eventually(t, func(t *assert.CollectT) { assert.Contains(t, p.logged(), text) })
}

func eventually(t *testing.T, check func(*assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, check, time.Minute, 10*time.Millisecond)
}

func node(name string) certs.Request {
	return certs.Request{Name: name, Hosts: []string{"127.0.0.1"}, Node: true, Expires: time.Now().Add(time.Hour)}
}

func issue(t *testing.T, authority string, request certs.Request) string {
	a, err := certs.OpenAuthority(authority)
	require.NoError(t, err)
	dir, err := a.Issue(request)
	require.NoError(t, err)
	return dir
}

func load(t *testing.T, dir string) *party {
	p := &party{dir: dir}
	var err error
	p.Identity, err = certs.Load(dir, slog.New(slog.NewTextHandler(p, nil)))
	require.NoError(t, err)
	return p
}

// trust makes the identity in dir trust just the given authorities.
func trust(t *testing.T, dir string, authorities ...string) {
	var all []byte
	for _, authority := range authorities {
		text, err := os.ReadFile(filepath.Join(authority, certs.AuthorityFile))
		require.NoError(t, err)
		all = append(all, text...)
	}
	require.NoError(t, os.WriteFile(filepath.Join(dir, certs.AuthorityFile), all, 0o644))
}

// echo serves nodes until the test ends.
func (p *party) echo(t *testing.T) (address string) {
	raw, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { raw.Close() })
	go func() {
		for listener := p.ForNodes(raw); ; {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer conn.Close()
				_, _ = io.Copy(conn, conn)
			}()
		}
	}()
	return raw.Addr().String()
}

func (p *party) ping(t *testing.T, address, node string) error {
	conn, err := p.DialNode(t.Context(), address)
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := certs.Confirm(conn, node); err != nil {
		return err
	}
	_, _ = conn.Write([]byte{1})
	_, err = conn.Read(make([]byte, 1))
	return err
}

func TestBothEndsSayWhyAHandshakeFailed(t *testing.T) {
	t.Parallel()
	ours, theirs := t.TempDir(), t.TempDir()
	_, err := certs.OpenAuthority(ours) // The cases run in any order, and a foreign node trusts it too.
	require.NoError(t, err)
	with := func(edit func(*certs.Request)) func(string) string {
		return func(name string) string {
			request := node(name)
			edit(&request)
			return issue(t, ours, request)
		}
	}
	good := with(func(*certs.Request) {})
	expired := with(func(r *certs.Request) { r.Expires = time.Now().Add(-time.Minute) })
	serverOnly := with(func(r *certs.Request) { r.Node = false })
	elsewhere := with(func(r *certs.Request) { r.Hosts = []string{"10.0.0.1"} })
	foreign := func(name string) string {
		dir := issue(t, theirs, node(name))
		trust(t, dir, ours)
		return dir
	}
	for name, c := range map[string]struct {
		caller, server         func(string) string
		callerSays, serverSays string
	}{
		"expired caller":     {expired, good, "expired certificate", "has expired"},
		"foreign caller":     {foreign, good, "unknown certificate authority", "unknown authority"},
		"caller is no node":  {serverOnly, good, "bad certificate", "incompatible key usage"},
		"expired server":     {good, expired, "has expired", "bad certificate"},
		"foreign server":     {good, foreign, "unknown authority", "bad certificate"},
		"server is no node":  {good, serverOnly, "is not a node's", "bad certificate"},
		"server's host name": {good, elsewhere, "valid for 10.0.0.1, not 127.0.0.1", "bad certificate"},
	} {
		t.Run(name, func(t *testing.T) {
			server, caller := load(t, c.server("b")), load(t, c.caller("a"))
			address := server.echo(t)
			require.ErrorContains(t, caller.ping(t, address, "b"), c.callerSays)
			caller.requireLogged(t, c.callerSays)
			server.requireLogged(t, c.serverSays)
		})
	}
}

func TestANodeCannotPassForAnother(t *testing.T) {
	t.Parallel()
	authority := t.TempDir()
	a, b := load(t, issue(t, authority, node("a"))), load(t, issue(t, authority, node("b")))
	address := b.echo(t)
	require.NoError(t, a.ping(t, address, "b"))
	for range 20 {
		require.ErrorContains(t, a.ping(t, address, "c"), `the certificate of "b", not of "c"`)
	}
	assert.Less(t, strings.Count(a.logged(), "\n"), 20, "a repeated failure is not logged each time")

	_, err := certs.LoadNode(a.dir, "c", address, nil)
	require.ErrorContains(t, err, "it is for a, not c")
	_, err = certs.LoadNode(a.dir, "a", "10.0.0.1:7400", nil)
	require.ErrorContains(t, err, "not 10.0.0.1")
}

func TestCertificatesAndAuthoritiesAreReplacedWithoutARestart(t *testing.T) {
	t.Parallel()
	old, next := t.TempDir(), t.TempDir()
	oldCaller, nextCaller := load(t, issue(t, old, node("a"))), load(t, issue(t, next, node("a")))
	server := load(t, issue(t, old, node("b")))
	address := server.echo(t)
	replacement := issue(t, next, node("b"))
	install := func(name string) {
		require.NoError(t, os.Rename(filepath.Join(replacement, name), filepath.Join(server.dir, name)))
	}

	install("tls.key")
	eventually(t, func(c *assert.CollectT) {
		assert.NoError(t, oldCaller.ping(t, address, "b"), "half a replacement changes nothing")
		assert.Contains(c, server.logged(), "keeping the old certificate")
	})
	install("tls.crt")
	install("ca.crt")
	eventually(t, func(c *assert.CollectT) { assert.NoError(c, nextCaller.ping(t, address, "b")) })
	require.Error(t, oldCaller.ping(t, address, "b"))
}

func TestAStrangerWhoNeverFinishesIsDroppedAndHoldsUpNobody(t *testing.T) {
	t.Parallel()
	authority := t.TempDir()
	a, b := load(t, issue(t, authority, node("a"))), load(t, issue(t, authority, node("b")))
	address := b.echo(t)
	defer b.requireLogged(t, "it does not use TLS") // of the third
	var strangers []net.Conn
	for _, start := range []string{"", "\x16\x03\x01", "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"} {
		conn, err := net.Dial("tcp", address)
		require.NoError(t, err)
		defer conn.Close()
		_, err = io.WriteString(conn, start)
		require.NoError(t, err)
		strangers = append(strangers, conn)
	}
	require.NoError(t, a.ping(t, address, "b"))
	for _, conn := range strangers {
		require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
		_, err := io.Copy(io.Discard, conn)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	}
}

func TestOnlyLoopbackIsLoopback(t *testing.T) {
	for _, address := range []string{"127.0.0.1:1", "127.8.0.1:1", "[::1]:1", "localhost:1"} {
		assert.NoError(t, certs.RequireLoopback(address), address)
	}
	for _, address := range []string{":1", "0.0.0.0:1", "[::]:1", "10.0.0.1:1", "localhost.example.com:1", "1"} {
		assert.Error(t, certs.RequireLoopback(address), address)
	}
}

func TestAnIdentityKnowsWhenItsAuthorityExpires(t *testing.T) {
	authority, err := certs.OpenAuthority(t.TempDir())
	require.NoError(t, err)
	dir, err := authority.Issue(certs.Request{Name: "a", Node: true, Expires: time.Now().Add(time.Hour)})
	require.NoError(t, err)
	identity, err := certs.Load(dir, nil)
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().AddDate(10, 0, 0), identity.AuthorityExpires(), 7*24*time.Hour)

	stranger := t.TempDir()
	_, err = certs.OpenAuthority(stranger)
	require.NoError(t, err)
	require.NoError(t, os.Rename(filepath.Join(stranger, certs.AuthorityFile), filepath.Join(dir, certs.AuthorityFile)))
	identity, err = certs.Load(dir, nil)
	require.NoError(t, err)
	require.Zero(t, identity.AuthorityExpires())
}

func TestOnlyANodesCertificateHasTheNameThatEtcdDemands(t *testing.T) {
	t.Parallel()
	dir, database := t.TempDir(), node("db")
	database.Node = false
	require.True(t, load(t, issue(t, dir, node("a"))).Covers(certs.NodeHost))
	require.False(t, load(t, issue(t, dir, database)).Covers(certs.NodeHost))

	authority, err := certs.OpenAuthority(dir)
	require.NoError(t, err)
	database.Hosts = []string{"Switchyard-Node"}
	_, err = authority.Issue(database)
	require.ErrorContains(t, err, "marks a node's certificate")
}

func TestALongHandshakeIsRefusedAtOnce(t *testing.T) {
	t.Parallel()
	b := load(t, issue(t, t.TempDir(), node("b")))
	conn, err := net.Dial("tcp", b.echo(t))
	require.NoError(t, err)
	defer conn.Close()
	// The first record of a ClientHello of 64 KiB.
	_, err = conn.Write(append([]byte{22, 3, 1, 0x40, 0, 1, 1, 0, 0}, make([]byte, 1<<14-4)...))
	require.NoError(t, err)
	b.requireLogged(t, "longer than 16 KiB")
}
