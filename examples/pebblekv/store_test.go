package main

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/switchyard-log/switchyard/replica"
	"github.com/switchyard-log/switchyard/replica/replicatest"
)

func TestTheStoreKeepsTheContract(t *testing.T) {
	replicatest.Run(t, replicatest.Subject[[]byte]{
		Open: func(dir string) (replica.StateMachine[[]byte], error) { return openStore(dir) },
		Command: func(random *rand.Rand) []byte {
			key := fmt.Append(nil, "/", random.IntN(2000))
			if random.IntN(10) == 0 {
				return encode(opDelete, key, nil)
			}
			return encode(opPut, key, fmt.Appendf(nil, "%4000d", random.Uint64()))
		},
	})
}
