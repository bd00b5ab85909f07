// Package uncompressed keeps a gRPC server's callers from sending more than they seem to.
package uncompressed

import (
	"errors"
	"io"

	"google.golang.org/grpc"
)

// ErrCompressed is the reason for refusing a compressed request.
var ErrCompressed = errors.New("this server takes no compressed requests: turn compression off")

// Only has a gRPC server refuse compressed requests. One of 4 KiB could become 4 MiB that no socket has
// counted. Switchyard asks for no compressor, but gzip is registered with gRPC by a package that etcd imports.
func Only() grpc.ServerOption { return Refuse("gzip") }

// Refuse has a server begin the calls that name an encoding, and decompress none of their requests. A server can have one such option.
func Refuse(encoding string) grpc.ServerOption {
	//lint:ignore SA1019 Nothing else applies to only one server.
	return grpc.RPCDecompressor(refused(encoding))
}

type refused string

func (r refused) Type() string { return string(r) }

func (refused) Do(io.Reader) ([]byte, error) {
	return nil, ErrCompressed
}
