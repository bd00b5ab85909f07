// Package certs makes certificates, and the TLS connections that use them.
//
// An identity is a directory of three files, named as in a Kubernetes TLS secret:
//
//	ca.crt    the authorities to trust
//	tls.crt   the holder's certificate
//	tls.key   its private key
//
// A node's certificate has the node's name as its common name, and "switchyard-node"
// both as its organizational unit and among its DNS names. Nothing else passes for a node, even if
// the same authority signed it.
package certs

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/internal/process/textfile"
)

const (
	// AuthorityFile is the file that a client needs in order to trust the cluster.
	AuthorityFile   = "ca.crt"
	certificateFile = "tls.crt"
	keyFile         = "tls.key"

	nodeUnit = "switchyard-node"
	// NodeHost is a DNS name that every node's certificate has, and no other. It is for
	// programs that can be told to demand a name of the servers that they call, but not a unit.
	NodeHost = nodeUnit

	// rereadAfter is how old the files in memory may be at a handshake.
	rereadAfter = time.Second
)

// An Identity is a certificate and whom it trusts. It follows changes to its
// files. A nil Identity listens and dials in the clear.
type Identity struct {
	dir        string
	complaints complaints

	mu     sync.Mutex
	files  *files
	readAt time.Time
	// unreadable is why the files could not be read at that time.
	unreadable error

	retirements retirements
	handshakes  pacer // of clients
	tickets     tickets
	strangers   strangers
}

type files struct {
	pair    tls.Certificate
	trusted *x509.CertPool
	// forClients is shared by all the clients' connections.
	forClients *tls.Config
}

// Load reads the identity in dir. If dir is empty, so is the identity.
func Load(dir string, logger *slog.Logger) (*Identity, error) {
	if dir == "" {
		return nil, nil
	}
	f, err := readFiles(dir)
	if err != nil {
		return nil, err
	}
	id := &Identity{dir: dir, readAt: time.Now(), complaints: complaints{logger: cmp.Or(logger, slog.Default())}}
	id.use(f)
	return id, nil
}

// use puts a set of files in force, and ends the sessions that began under any other.
func (id *Identity) use(f *files) {
	f.forClients = f.config()
	f.forClients.ClientAuth, f.forClients.NextProtos = tls.VerifyClientCertIfGiven, []string{"h2"}
	id.tickets.resumeWith(f.forClients, f.pair.Leaf)
	id.tickets.forget(f.pair.Leaf)
	id.files = f
}

// LoadNode is [Load] for the named node, which others reach at address. It fails
// if they would not accept the certificate.
func LoadNode(dir, name, address string, logger *slog.Logger) (*Identity, error) {
	id, err := Load(dir, logger)
	if id == nil {
		return nil, err
	}
	host, _, _ := net.SplitHostPort(address)
	if err := id.files.checkNode(name, host); err != nil {
		return nil, fmt.Errorf("other nodes would refuse the certificate in %s: %w", dir, err)
	}
	return id, nil
}

// NodeIn names the node whose certificate is in dir.
func NodeIn(dir string) (string, error) {
	f, err := readFiles(dir)
	if err != nil {
		return "", err
	}
	return nodeName(f.pair.Leaf)
}

func (f *files) checkNode(name, host string) error {
	if holder, err := nodeName(f.pair.Leaf); err != nil {
		return err
	} else if holder != name {
		return fmt.Errorf("it is for %s, not %s", holder, name)
	}
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		options := x509.VerifyOptions{DNSName: host, Roots: f.trusted, Intermediates: f.intermediates(), KeyUsages: []x509.ExtKeyUsage{usage}}
		if _, err := f.pair.Leaf.Verify(options); err != nil {
			return err
		}
	}
	if f.pair.Leaf.VerifyHostname(NodeHost) != nil {
		return fmt.Errorf("it lacks the DNS name %s: issue it again, with 'switchyard certs' or your own authority", NodeHost)
	}
	return nil
}

func (f *files) intermediates() *x509.CertPool {
	pool := x509.NewCertPool()
	for _, der := range f.pair.Certificate[1:] {
		if c, err := x509.ParseCertificate(der); err == nil {
			pool.AddCert(c)
		}
	}
	return pool
}

func readFiles(dir string) (_ *files, err error) {
	f := new(files)
	if f.pair, err = readPair(filepath.Join(dir, certificateFile), filepath.Join(dir, keyFile)); err != nil {
		return nil, fmt.Errorf("the certificate in %s: %w", dir, err)
	}
	f.trusted, err = ReadAuthorities(filepath.Join(dir, AuthorityFile))
	return f, err
}

func readPair(certificatePath, keyPath string) (tls.Certificate, error) {
	certificate, err := textfile.Read(certificatePath)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := textfile.Read(keyPath)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}

// ReadAuthorities reads a file of certificates to trust.
func ReadAuthorities(path string) (*x509.CertPool, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no certificate", path)
	}
	return pool, nil
}

// FollowAuthorities returns a source of a client's settings, which trust what a file held at most a second
// ago. While the file makes no sense, as when it is being replaced, the last settings stand.
func FollowAuthorities(path string) (func() *tls.Config, error) {
	trusted, err := ReadAuthorities(path)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	config, readAt := &tls.Config{RootCAs: trusted}, time.Now()
	return func() *tls.Config {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(readAt) < rereadAfter {
			return config
		}
		readAt = time.Now()
		if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() { // To read a pipe again could wait for ever.
			return config
		}
		if trusted, err := ReadAuthorities(path); err == nil && !trusted.Equal(config.RootCAs) {
			config = &tls.Config{RootCAs: trusted}
		}
		return config
	}, nil
}

// current keeps the old files while the new ones make no sense, as when only the
// key has been replaced so far.
func (id *Identity) current() *files {
	id.mu.Lock()
	defer id.mu.Unlock()
	if time.Since(id.readAt) < rereadAfter {
		return id.files
	}
	id.readAt = time.Now()
	f, err := readFiles(id.dir)
	if id.unreadable = err; err != nil {
		id.complaints.add("keeping the old certificate", id.dir, err)
		return id.files
	}
	if !f.pair.Leaf.Equal(id.files.pair.Leaf) {
		id.complaints.logger.Info("loaded a new certificate", "expires", f.pair.Leaf.NotAfter)
	}
	if !slices.EqualFunc(f.pair.Certificate, id.files.pair.Certificate, bytes.Equal) || !f.trusted.Equal(id.files.trusted) {
		id.use(f) // Each connection keeps the files that it began with, so they are replaced only by different ones.
	}
	return id.files
}

// Unreadable says why the files cannot be read now, or is nil. The identity goes on with those that it read last.
func (id *Identity) Unreadable() error {
	if id == nil {
		return nil
	}
	id.current()
	id.mu.Lock()
	defer id.mu.Unlock()
	return id.unreadable
}

// Expires is when the certificate does.
func (id *Identity) Expires() time.Time { return id.current().pair.Leaf.NotAfter }

// AuthorityExpires is when the first of the authorities behind the certificate does. It is
// the zero time if there is no valid chain, as when the certificate itself has expired.
func (id *Identity) AuthorityExpires() (at time.Time) {
	f := id.current()
	chains, _ := f.pair.Leaf.Verify(x509.VerifyOptions{Roots: f.trusted, Intermediates: f.intermediates(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}})
	for _, chain := range chains {
		if len(chain) < 2 {
			continue
		}
		if first := slices.MinFunc(chain[1:], func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }); first.NotAfter.After(at) {
			at = first.NotAfter
		}
	}
	return at
}

// Covers reports whether the certificate is good for a host.
func (id *Identity) Covers(host string) bool {
	return id != nil && id.current().pair.Leaf.VerifyHostname(host) == nil
}

// Paths names the files, for code that must read them itself.
func (id *Identity) Paths() (authorities, certificate, key string) {
	return filepath.Join(id.dir, AuthorityFile), filepath.Join(id.dir, certificateFile), filepath.Join(id.dir, keyFile)
}

// Config returns the settings for one connection, in either direction.
func (id *Identity) Config() *tls.Config { return id.current().config() }

func (f *files) config() *tls.Config {
	return &tls.Config{
		Certificates: []tls.Certificate{f.pair}, RootCAs: f.trusted, ClientCAs: f.trusted,
		// Go would withhold a certificate that the server does not trust, and the server could not say why it refused.
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &f.pair, nil },
		MinVersion:           tls.VersionTLS13,
		// A resumed session would not notice that the certificates have changed.
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// NodeOf names the node at the other end of a connection, or says why it is none.
func NodeOf(state tls.ConnectionState) (string, error) {
	if len(state.VerifiedChains) == 0 {
		return "", errors.New("it showed no certificate")
	}
	return nodeName(state.VerifiedChains[0][0])
}

// IsNode reports whether a certificate is a node's.
func IsNode(c *x509.Certificate) bool { return slices.Contains(c.Subject.OrganizationalUnit, nodeUnit) }

func nodeName(c *x509.Certificate) (string, error) {
	if !IsNode(c) {
		return "", fmt.Errorf("the certificate of %q is not a node's: it lacks OU=%s", c.Subject.CommonName, nodeUnit)
	}
	return c.Subject.CommonName, nil
}

func requireNode(state tls.ConnectionState) error {
	_, err := NodeOf(state)
	return err
}
