package certs_test

import (
	"crypto/tls"
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/transport/certs"
)

// serveClients makes the handshakes of the clients' port until the test ends, and answers each client's first byte.
func (p *party) serveClients(t *testing.T) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			raw, err := listener.Accept()
			if err != nil {
				return
			}
			if conn, _, err := p.ForGRPC().ServerHandshake(raw); err == nil {
				echoByte(conn)
			}
			raw.Close()
		}
	}()
	return listener.Addr().String()
}

// visit connects, and exchanges a byte so that any session ticket has arrived.
func visit(t require.TestingT, address string, config *tls.Config) (resumed bool, _ error) {
	conn, err := tls.Dial("tcp", address, config)
	require.NoError(t, err)
	defer conn.Close()
	_, _ = conn.Write([]byte{1})
	_, err = conn.Read(make([]byte, 1))
	return conn.ConnectionState().DidResume, err
}

// remembering returns the settings of a caller that keeps its sessions.
func (p *party) remembering() *tls.Config {
	config := p.Config()
	config.SessionTicketsDisabled, config.ClientSessionCache = false, tls.NewLRUClientSessionCache(0)
	return config
}

// anonymous takes a caller's certificate away, as clients have none.
func anonymous(config *tls.Config) *tls.Config {
	config.Certificates, config.GetClientCertificate = nil, nil
	return config
}

func TestAClientResumesItsSessionUntilTheNodesFilesChange(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(t *testing.T, authority, dir string){
		"a new certificate": func(t *testing.T, authority, dir string) {
			require.NoError(t, os.RemoveAll(dir))
			require.Equal(t, dir, issue(t, authority, node("n1")))
		},
		"other authorities": func(t *testing.T, authority, dir string) {
			other := t.TempDir()
			issue(t, other, node("n3"))
			trust(t, dir, authority, other)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			authority := t.TempDir()
			server := load(t, issue(t, authority, node("n1")))
			address, config := server.serveClients(t), anonymous(load(t, issue(t, authority, node("n2"))).remembering())
			resumes := func(t require.TestingT) bool {
				resumed, err := visit(t, address, config)
				require.NoError(t, err)
				return resumed
			}
			require.False(t, resumes(t))
			require.True(t, resumes(t))
			certs.Reread(server.Identity)
			require.True(t, resumes(t), "after the same files were read again")

			change(t, authority, server.dir)
			certs.Reread(server.Identity)
			assert.False(t, resumes(t))
			assert.True(t, resumes(t))
		})
	}
}

func TestNodesNeverResumeSessionsWithEachOther(t *testing.T) {
	t.Parallel()
	authority := t.TempDir()
	address, config := load(t, issue(t, authority, node("n1"))).echo(t), load(t, issue(t, authority, node("n2"))).remembering()
	for range 2 {
		resumed, err := visit(t, address, config)
		require.NoError(t, err)
		require.False(t, resumed)
	}
}
