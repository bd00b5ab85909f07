package metastore

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// A node that is cut off from the store goes on checking access tokens against its mirror, since the store may just be down for everybody.
// So the nodes exchange their [Revocations]. A revocation is acknowledged once a majority have it, and a node that hears neither
// from the store nor from half of the nodes, which would include one of those, takes no access token.
// A node that is cut off does not hear who joins or retires. So each records in the store which nodes it counts, and a revocation goes by that too.
const (
	hearsayEvery   = 2 * time.Second
	hearsayTimeout = time.Second
	listTimeout    = 10 * time.Second
	// cutOffRounds is how many rounds in a row must fail. They are counted, and not timed, so that a pause cuts no streams.
	cutOffRounds = 4
)

// A revokedRequest asks for the sum of a node's revocations, and perhaps for the list.
type revokedRequest struct {
	List bool
	// Nodes are those that the caller counts. One that has just started may know of none.
	Nodes []string `cbor:",omitempty"`
}

type revokedReply struct {
	Sum uint64
	// Unsure is set if the node has started without the store, on a disk that may be empty or an older copy.
	Unsure bool `cbor:",omitempty"`
	rpc.Payload
}

var revokedMethod = rpc.Method[revokedRequest, revokedReply]{Name: "metastore.revoked", Lane: rpc.Bulk}

func (s *Store) serveRevoked(t *loop.Task, _ string, request *revokedRequest) (*revokedReply, error) {
	revoked := s.AccessTokens.Revocations()
	reply := &revokedReply{Sum: revoked.sum, Unsure: !s.loaded && (s.Intact == nil || !s.Intact(request.Nodes))}
	if request.List {
		s.Aside(t, func() { reply.Blobs = [][]byte{revoked.Encode()} })
	}
	return reply, nil
}

// hearFrom returns once this node has every revocation that another had. It reports whether that one is sure to have forgotten none.
func (s *Store) hearFrom(t *loop.Task, node string) (sure bool, _ error) {
	reply, err := revokedMethod.Call(t, s.endpoint, node, &revokedRequest{Nodes: s.quorumNodes()}, hearsayTimeout)
	sure = err == nil && !reply.Unsure
	if err == nil && reply.Sum != s.AccessTokens.Revocations().sum && reply.Sum != s.heardSums[node] {
		if reply, err = revokedMethod.Call(t, s.endpoint, node, &revokedRequest{List: true}, listTimeout); err == nil {
			s.Aside(t, func() { s.AccessTokens.Learn(slices.Concat(reply.Blobs...)) })
			s.heardSums[node] = reply.Sum
		}
	}
	return sure && err == nil, err
}

// quorumNodes are those of which a majority must have a revocation. They leave out any that have not joined a restored store.
func (s *Store) quorumNodes() (names []string) {
	for _, n := range s.Nodes() {
		if n.State == Serving && (n.Swept != 0 || s.restoration.ID == 0) {
			names = append(names, n.Name)
		}
	}
	return names
}

// hearsHalf reports whether a node that hears those others is in touch with half of some nodes.
func hearsHalf(self string, nodes []string, hears func(string) bool) bool {
	others, silent := 0, 0
	for _, name := range nodes {
		if name != self && hears(name) {
			others++
		} else if name != self {
			silent++
		}
	}
	return silent == 0 || others > 0 && 2*silent <= len(nodes)
}

// savedEnough reports whether those that have saved a revocation are a majority, and none of the rest could go on by hearing only the rest.
func (s *Store) savedEnough(saved map[string]bool) bool {
	nodes, lacks := s.quorumNodes(), func(name string) bool { return !saved[name] }
	rest := slices.DeleteFunc(slices.Clone(nodes), func(name string) bool { return saved[name] })
	return 2*len(rest) < len(nodes) && !slices.ContainsFunc(rest, func(name string) bool {
		counts := strings.Fields(s.nodes[name].Counts)
		return len(counts) > 0 && hearsHalf(name, counts, lacks)
	})
}

// recordCounts keeps this node's [Node.Counts] up to date.
func (s *Store) recordCounts(t *loop.Task) {
	var changed loop.Signal
	s.OnNodes(changed.Broadcast)
	counts := func() string { return strings.Join(s.quorumNodes(), " ") }
	for s.AwaitLoaded(t); ; {
		if self, known := s.nodes[s.endpoint.Name]; !known || self.Counts == counts() {
			changed.Wait(t)
		} else if s.CheckMarks(t) != nil || s.UpdateNode(t, self.Name, func(n *Node) error { n.Counts = counts(); return nil }) != nil {
			t.Sleep(hearsayEvery / 10)
		}
	}
}

// hearStore fails unless the store answers, and has not gone back to before a revocation.
func (s *Store) hearStore(t *loop.Task) error {
	if err := s.CheckMarks(t); err != nil {
		return err
	}
	return s.SyncAccessTokens(t)
}

// FollowRevocations keeps [Store.AccessTokens] told of the revocations that other nodes know of, and calls [Store.OnCutOff]. It never returns.
func (s *Store) FollowRevocations(t *loop.Task) {
	t.Go(s.recordCounts)
	self, asking, heard := s.endpoint.Name, map[string]bool{}, map[string]bool{}
	inTouch := func() bool { // The store has either list, since a write may be on its way.
		hears := func(name string) bool { return heard[name] }
		return hearsHalf(self, s.quorumNodes(), hears) && hearsHalf(self, strings.Fields(s.nodes[self].Counts), hears)
	}
	for failed := 0; ; {
		for _, n := range s.Nodes() {
			if n.Name != self && !asking[n.Name] {
				asking[n.Name] = true
				t.Go(func(t *loop.Task) {
					defer delete(asking, n.Name)
					if sure, _ := s.hearFrom(t, n.Name); sure {
						heard[n.Name] = true
					}
				})
			}
		}
		wasCutOff := failed >= cutOffRounds
		if wasCutOff {
			t.Sleep(hearsayEvery / 10)
		} else {
			t.Sleep(t.UntilBeat(hearsayEvery))
		}
		if failed++; inTouch() || t.Within(hearsayTimeout, s.hearStore) == nil || inTouch() {
			failed = 0
		}
		clear(heard)
		if cutOff := failed >= cutOffRounds; cutOff != wasCutOff && s.OnCutOff != nil {
			s.Aside(t, func() { s.OnCutOff(cutOff) })
		}
		if (s.restoration.ID != 0 || s.Guarded()) && s.AccessTokens.Behind() {
			_ = t.Within(hearsayTimeout, s.revokeAgain)
		}
	}
}

// GatherRevocations has a restored store revoke the access tokens that were revoked after its backup.
// It fails while any node does not answer that an operator has not given up. No count of the others would do instead:
// each that saved a revocation with that node may since have retired, or lost its disk, or be on an older copy of it.
func (s *Store) GatherRevocations(t *loop.Task) error {
	if err := s.SyncAccessTokens(t); err != nil || len(s.DisabledAccessTokens(t)) == 0 {
		return err
	} else if err := s.Inventoried(); err != nil {
		return err
	}
	var silent []string
	_ = loop.Each(t, s.Nodes(), func(t *loop.Task, _ int, n Node) error {
		if _, err := s.hearFrom(t, n.Name); err != nil && n.State == Serving {
			silent = append(silent, n.Name)
		}
		return nil
	})
	if slices.Sort(silent); len(silent) > 0 {
		return api.Errorf(api.Error_REFUSED, "the nodes %v do not answer, and may know of access tokens that were revoked after the backup: start or retire them", silent)
	}
	return s.revokeAgain(t)
}

// revokeAgain tells the store of the revocations that only the nodes know of.
func (s *Store) revokeAgain(t *loop.Task) error {
	if err := s.SyncAccessTokens(t); err != nil {
		return err
	}
	var tokens []AccessToken
	s.Aside(t, func() {
		tokens = s.AccessTokens.Where(func(token *AccessToken) bool { return s.AccessTokens.withdrawn[token.Digest] })
	})
	for _, token := range tokens {
		token.Revoked = t.Now().UTC()
		if _, err := s.PutAccessToken(t, token); err != nil {
			return err
		}
	}
	if s.AccessTokens.Behind() {
		return errors.New("an access token was changed while it was being revoked; try again")
	}
	return nil
}
