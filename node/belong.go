package node

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// A node that has been away may have missed a retirement, so it asks the others before it opens its ports. The retired
// machine may answer too, and say anything. So their word is not saved, and holds only until the store answers.

// askWhoBelongs waits while the answers contradict each other and nothing shows which is false.
func (r *incarnation) askWhoBelongs() (retired, admitted []string, _ error) {
	self := r.dataDir.get()
	r.identity.SetAdmitted(r.admittedWith(nil)) // Only a node that has been admitted may name others.
	r.identity.SetRetired(self.Retired)         // An earlier incarnation may have gone by hearsay.
	others := maps.Clone(self.Nodes)
	maps.DeleteFunc(others, func(name, _ string) bool { return name == self.Node || slices.Contains(self.Retired, name) })
	for complained := (time.Time{}); ; {
		retired, admitted, disputed := r.askOthers(self.Cluster, others).weigh(slices.Collect(maps.Keys(others)))
		if len(disputed) == 0 {
			return retired, admitted, nil
		}
		if time.Since(complained) > complainEvery {
			complained = time.Now()
			r.config.Logger.Warn("waiting, because these nodes call each other retired: stop the one that has retired, or start the other nodes", "nodes", disputed)
		}
		if !sleep.For(r.ctx, 10*meetPause) {
			return nil, nil, context.Cause(r.ctx)
		}
	}
}

// A testimony is what other nodes have answered, by the names in their certificates.
type testimony map[string]nodeInfo

// askOthers stops at two answers, unless one of those calls a node retired that this one takes to serve.
func (r *incarnation) askOthers(cluster string, others map[string]string) testimony {
	ctx, cancel := context.WithCancel(r.ctx)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel()
	answers := make(chan nodeInfo, len(others))
	for _, address := range others {
		asking.Go(func() {
			answer, _ := r.fetchNodeInfo(ctx, address)
			answers <- answer
		})
	}
	heard, news := testimony{}, false
	for asked := 0; asked < len(others) && (len(heard) < 2 || news); asked++ {
		if answer := <-answers; answer.Cluster == cluster {
			heard[answer.certified] = answer
			news = news || slices.ContainsFunc(answer.Retired, func(name string) bool { return others[name] != "" })
		}
	}
	return heard
}

// weigh joins the answers of the nodes that no credible answer calls retired. It returns as disputed those that only accuse each other.
// A node that is accused is not credible if it is at odds with most of the others, who would all have to have retired.
func (heard testimony) weigh(others []string) (retired, admitted, disputed []string) {
	accuses := func(a, b string) bool { return a != b && slices.Contains(heard[a].Retired, b) }
	accusedBy := func(some []string, name string) bool {
		return slices.ContainsFunc(some, func(other string) bool { return accuses(other, name) })
	}
	all := slices.Sorted(maps.Keys(heard))
	credible := slices.DeleteFunc(slices.Clone(all), func(name string) bool {
		atOdds := slices.DeleteFunc(slices.Clone(others), func(other string) bool { return !accuses(name, other) && !accuses(other, name) })
		return accusedBy(all, name) && 2*len(atOdds) > len(others)
	})
	for _, name := range all {
		if slices.Contains(credible, name) && !accusedBy(credible, name) {
			retired, admitted = union(retired, heard[name].Retired), union(admitted, heard[name].Admitted)
		} else {
			disputed = append(disputed, name)
		}
	}
	if rest := slices.DeleteFunc(slices.Clone(disputed), func(name string) bool { return slices.Contains(retired, name) }); len(rest) < len(disputed) {
		left := maps.Clone(heard) // Without those that are now known to have retired, the nodes that they accused are heard too.
		maps.DeleteFunc(left, func(name string, _ nodeInfo) bool { return slices.Contains(retired, name) })
		return left.weigh(others)
	}
	return retired, admitted, disputed
}
