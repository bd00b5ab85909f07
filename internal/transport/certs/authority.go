package certs

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	durable "github.com/switchyard-log/switchyard/internal/process/files"
)

const (
	authorityKeyFile = "ca.key"
	authorityLife    = 10 * 365 * 24 * time.Hour
	// backdate lets a machine whose clock is behind accept a new certificate.
	backdate = time.Hour
)

// An Authority issues certificates. Its directory holds ca.crt, ca.key, and a
// directory for each identity.
type Authority struct {
	dir  string
	pair tls.Certificate
}

// OpenAuthority returns the authority in dir, and makes one if there is none.
// It signs as the first certificate in ca.crt. Any others there are trusted too.
func OpenAuthority(dir string) (*Authority, error) {
	certificate, key := filepath.Join(dir, AuthorityFile), filepath.Join(dir, authorityKeyFile)
	if _, err := os.Stat(certificate); errors.Is(err, fs.ErrNotExist) {
		if _, err := os.Stat(key); err == nil {
			return nil, fmt.Errorf("%s is there but %s is not: restore it from any node", key, certificate)
		}
		err := create(certificate, key, nil, &x509.Certificate{
			Subject:  pkix.Name{CommonName: "Switchyard CA " + rand.Text()[:8]},
			NotAfter: time.Now().Add(authorityLife), KeyUsage: x509.KeyUsageCertSign,
			IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
		})
		if err != nil {
			return nil, err
		}
	}
	pair, err := readPair(certificate, key)
	if err != nil {
		return nil, fmt.Errorf("the certificate authority in %s: %w", dir, err)
	}
	return &Authority{dir, pair}, nil
}

// A Request describes a certificate.
type Request struct {
	Name string
	// Hosts are the names and IP addresses at which the holder is reached.
	Hosts []string
	// Node makes the holder a member of the cluster, which may do anything. Without
	// it, the certificate is good only for serving.
	Node bool
	// Client makes it good only for calling a config database that knows the name.
	Client  bool
	Expires time.Time
}

// Issue writes an identity with a new key, over any that has the name, and returns its directory.
func (a *Authority) Issue(r Request) (string, error) {
	if !filepath.IsLocal(r.Name) || filepath.Base(r.Name) != r.Name || r.Name == "." {
		return "", fmt.Errorf("%q cannot be the name of a directory", r.Name)
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: r.Name}, NotAfter: r.Expires,
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	if r.Node {
		template.Subject.OrganizationalUnit = []string{nodeUnit}
		template.DNSNames = []string{NodeHost}
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageClientAuth)
	}
	if r.Client {
		template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	}
	for _, host := range r.Hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if _, _, err := net.SplitHostPort(host); err == nil || host == "" {
			return "", fmt.Errorf("%q is not a host name or an IP address, without a port", host)
		} else if strings.EqualFold(strings.TrimSuffix(host, "."), NodeHost) {
			return "", fmt.Errorf("%q marks a node's certificate, and cannot be given as a host", host)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	trusted, err := os.ReadFile(filepath.Join(a.dir, AuthorityFile))
	if err != nil {
		return "", err
	}
	dir := filepath.Join(a.dir, r.Name)
	if err := create(filepath.Join(dir, certificateFile), filepath.Join(dir, keyFile), &a.pair, template); err != nil {
		return "", err
	}
	return dir, durable.Replace(filepath.Join(dir, AuthorityFile), trusted, 0o644)
}

// create writes a new key and its certificate, which signs itself if there is no issuer.
func create(certificatePath, keyPath string, issuer *tls.Certificate, template *x509.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template.NotBefore = time.Now().Add(-backdate)
	parent, signer := template, crypto.PrivateKey(key)
	if issuer != nil {
		parent, signer = issuer.Leaf, issuer.PrivateKey
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer)
	if err != nil {
		return err
	}
	private, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := durable.MakeDir(filepath.Dir(keyPath), 0o700); err != nil {
		return err
	}
	if err := durable.Replace(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}), 0o600); err != nil {
		return err
	}
	return durable.Replace(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o644)
}
