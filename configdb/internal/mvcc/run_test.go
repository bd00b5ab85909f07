package mvcc

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// These three are each a run of one write.

func (s *Store) Put(req *pb.PutRequest, answer bool) (*pb.PutResponse, error) {
	run := s.NewRun()
	defer run.End()
	return run.Put(req, answer)
}

func (s *Store) DeleteRange(req *pb.DeleteRangeRequest, answer bool) *pb.DeleteRangeResponse {
	run := s.NewRun()
	defer run.End()
	return run.DeleteRange(req, answer)
}

func (s *Store) Txn(req *pb.TxnRequest, answer bool) (*pb.TxnResponse, error) {
	run := s.NewRun()
	defer run.End()
	return run.Txn(req, answer)
}

func TestARunThatNeverEndsLetsReadersInAtEachStep(t *testing.T) {
	s, seen := New(), make(chan int64, 1)
	run := s.NewRun()
	defer run.End()
	for i := 0; len(seen) == 0; i++ {
		run.Put(&pb.PutRequest{Key: fmt.Append(nil, i%100)}, false)
		if i == 0 {
			go func() { seen <- s.Stats().Revision }()
		}
	}
	require.Zero(t, (<-seen-1)%step)
}

func TestPruningIsSpreadOutAndWritesCannotOutrunIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New()
		fill := func(n int) {
			for range n {
				put(s, "k", nil)
			}
		}
		length := func() int {
			synctest.Wait()
			s.mu.RLock()
			defer s.mu.RUnlock()
			return s.history.length
		}
		fill(10 * step)
		go compactAll(s)
		require.Equal(t, 9*step, length())
		fill(5 * step)
		require.Equal(t, 9*step, length())
		time.Sleep(5 * prunePause)
		require.Equal(t, 5*step+1, length())
	})
}

// BenchmarkPutsBesideAScan compares puts that each take the lock with puts that share it.
func BenchmarkPutsBesideAScan(b *testing.B) {
	for _, length := range []int{1, 100} {
		b.Run(fmt.Sprint("runs of ", length), func(b *testing.B) {
			s, puts := New(), make([]*pb.PutRequest, 200_000)
			for i := range puts {
				puts[i] = &pb.PutRequest{Key: fmt.Append(nil, uint32(i)*2654435761)}
				s.Put(puts[i], false)
			}
			go func() {
				for b.Context().Err() == nil {
					s.Hash(0)
				}
			}()
			run := s.NewRun()
			defer run.End()
			for i := 0; b.Loop(); i++ {
				if run.Put(puts[i%len(puts)], false); i%length == 0 {
					run.End()
				}
			}
		})
	}
}
