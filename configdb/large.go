package configdb

import (
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/switchyard-log/switchyard/replica"
)

// etcd takes requests of 1.5 MiB, and Kubernetes counts on that: a Secret may hold
// 1 MiB by itself. An entry of the log is smaller. So a large request goes through the
// log in parts, which change no key, and then a short command runs it:
//
//	opPart             | request's ID | offset | bytes
//	opRun or opImport  | request's ID | size   | hash of all the bytes
//
// Each number has 8 bytes.
const (
	partBytes = replica.MaxCommand - 1 - 16
	// maxLarge is how many large requests one replica has on their way. The store keeps
	// the parts of 64, and one that is pushed out fails without having run.
	maxLarge = 4
)

var errPartsMissing = status.Error(codes.Unavailable, "too many large requests were in flight; this one was not applied")

func appendNumbers(command []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		command = binary.LittleEndian.AppendUint64(command, n)
	}
	return command
}

func numberAt(body []byte, i int) uint64 { return binary.LittleEndian.Uint64(body[8*i:]) }

func (db *DB) proposeLarge(ctx context.Context, command io.Reader) (result, error) {
	select {
	case db.large <- struct{}{}:
		defer func() { <-db.large }()
	case <-ctx.Done():
		return result{}, ctx.Err()
	}
	return db.proposeInParts(ctx, opRun, rand.Uint64()|1, command)
}

func (db *DB) proposeInParts(ctx context.Context, last op, id uint64, from io.Reader) (result, error) {
	hash, part, size := xxhash.New(), make([]byte, partBytes), uint64(0)
	for {
		n, err := io.ReadFull(io.TeeReader(from, hash), part)
		if err == io.EOF {
			return db.replica.Propose(ctx, appendNumbers([]byte{byte(last)}, id, size, hash.Sum64()))
		} else if err != nil && err != io.ErrUnexpectedEOF {
			return result{}, err
		}
		if _, err := db.replica.Propose(ctx, append(appendNumbers([]byte{byte(opPart)}, id, size), part[:n]...)); err != nil {
			return result{}, err
		}
		size += uint64(n)
	}
}

// assemble returns a request's bytes, unless its parts are gone or are mixed with another's.
func (m *machine) assemble(body []byte) ([]byte, bool) {
	if len(body) != 24 {
		return nil, false
	}
	parts, whole := m.store.TakeParts(numberAt(body, 0), int64(numberAt(body, 1)))
	if !whole {
		return nil, false
	}
	request := make([]byte, numberAt(body, 1))
	_, _ = io.ReadFull(parts, request)
	return request, xxhash.Sum64(request) == numberAt(body, 2)
}
