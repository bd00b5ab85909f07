package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/pflag"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/transport/certs"
)

// credentialFlags say how a command proves who it is, and whom it trusts.
type credentialFlags struct {
	ca, accessToken, accessTokenFile, asNode string
}

func (f *credentialFlags) add(flags *pflag.FlagSet) {
	flags.StringVar(&f.ca, "ca", "", "the cluster's ca.crt `file`, to use TLS; also SWITCHYARD_CA")
	flags.StringVar(&f.accessToken, "access-token", "", "an access token's `text`; other users can see flags, so prefer SWITCHYARD_ACCESS_TOKEN")
	flags.StringVar(&f.accessTokenFile, "access-token-file", "", "a `file` that holds the access token; also SWITCHYARD_ACCESS_TOKEN_FILE")
	flags.StringVar(&f.asNode, "as-node", "", "a node's --certs `directory`, to use instead of an access token; it may do anything")
}

// sendsToken reports whether the command proves who it is with an access token.
func (f credentialFlags) sendsToken() bool {
	return f.asNode == "" && cmp.Or(f.accessToken, f.accessTokenFile, os.Getenv(environmentName("access-token")), os.Getenv(environmentName("access-token-file"))) != ""
}

// options reads the environment only now, lest --help show a secret as a default.
func (f credentialFlags) options() (options []client.Option, err error) {
	if f.asNode != "" {
		identity, err := certs.Load(f.asNode, nil)
		if err != nil {
			return nil, fmt.Errorf("--as-node: %w", err)
		}
		return []client.Option{client.WithTLSFunc(identity.Config)}, nil
	}
	if ca := cmp.Or(f.ca, os.Getenv(environmentName("ca"))); ca != "" {
		trusted, err := certs.FollowAuthorities(ca)
		if err != nil {
			return nil, fmt.Errorf("--ca: %w", err)
		}
		options = append(options, client.WithTLSFunc(trusted))
	}
	if f.accessToken == "" && f.accessTokenFile == "" {
		f.accessToken, f.accessTokenFile = os.Getenv(environmentName("access-token")), os.Getenv(environmentName("access-token-file"))
	}
	switch {
	case f.accessToken != "" && f.accessTokenFile != "":
		return nil, errors.New("give an access token or a file that holds one, not both")
	case f.accessToken != "":
		options = append(options, client.WithAccessToken(f.accessToken))
	case f.accessTokenFile != "":
		options = append(options, client.WithAccessTokenFile(f.accessTokenFile))
	}
	return options, nil
}
