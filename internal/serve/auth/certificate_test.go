package auth

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestANodesCertificateDoesNotPassForAClientOfTheSameName(t *testing.T) {
	a := &Authorizer{Keyring: new(Keyring), Certified: map[string]Grants{"pg1": {"db-write:config"}}}
	certificate := &x509.Certificate{Subject: pkix.Name{CommonName: "pg1"}, NotAfter: time.Now().Add(time.Hour)}
	_, err := a.identify("", certificate)
	require.NoError(t, err)

	certificate.Subject.OrganizationalUnit = []string{"switchyard-node"}
	_, err = a.identify("", certificate)
	require.Error(t, err)
}

func TestACertificatesExpiryEndsTheCallsThatAreOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &Authorizer{Keyring: new(Keyring), Certified: map[string]Grants{"pg1": {"db-write:config"}}}
		caller, err := a.identify("", &x509.Certificate{Subject: pkix.Name{CommonName: "pg1"}, NotAfter: time.Now().Add(time.Hour)})
		require.NoError(t, err)
		stream := caller.Bind(t.Context())
		time.Sleep(time.Hour - time.Second)
		require.NoError(t, stream.Err())
		time.Sleep(2 * time.Second)
		require.Error(t, stream.Err())
		require.ErrorContains(t, caller.Require(DBRead, "config"), "expired")
	})
}
