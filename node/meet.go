package node

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/internal/meta/members"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
	"github.com/switchyard-log/switchyard/internal/serve/httpapi"
	"github.com/switchyard-log/switchyard/internal/transport/certs"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	nodeInfoTimeout  = time.Second
	maxNodeInfoBytes = 1 << 20
	// askingHost is the host in one node's request to another, which need not know the name that led to it.
	askingHost = "localhost"
	// A node that cannot find its cluster asks again every meetPause, and says so every complainEvery.
	meetPause     = 20 * time.Millisecond
	complainEvery = 5 * time.Second
)

// errForbidden means that another node has refused this one's certificate. A retired machine could say so too, so a node only reports it.
var errForbidden = errors.New("refuses this node")

// A nodeInfo is what a node tells another that may be looking for its cluster.
type nodeInfo struct {
	Node    string `json:"node"`
	Ticket  uint64 `json:"ticket"`
	Process uint64 `json:"process"`
	Address string `json:"address"`
	// Supports is the newest cluster version that it knows.
	Supports version.Version `json:"supports,omitempty"`
	// Retired names the nodes whose certificates it refuses.
	Retired []string `json:"retired,omitempty"`
	// The rest is empty until the node has a cluster.
	charter
	Size        int               `json:"size,omitempty"`
	Memberships []etcd.Membership `json:"memberships,omitempty"`
	// Moved has the nodes that have been found at other addresses than the charter's.
	Moved map[string]string `json:"moved,omitempty"`
	// Waiting is set while the node lacks its segments' volume, and Lacking until the copies of any that it has lost have been made again.
	Waiting bool `json:"waiting,omitempty"`
	Lacking bool `json:"lacking,omitempty"`
	// Heard has the counters that it keeps as a witness, by node.
	Heard map[string][]vouch.Counter `json:"heard,omitempty"`
	// Own has its disk's counters, if a restored directory is asking and a log has gone on. See [incarnation.checkLateArrival].
	Own []vouch.Counter `json:"own,omitempty"`
	// Brought always has those counters. See founders.go and superseded.go.
	Brought []vouch.Counter `json:"brought,omitempty"`
	// Pardons is set if its witness pardons idle counts.
	Pardons bool `json:"pardons,omitempty"`
	// Starting is set until the node has reached its cluster's metadata store.
	Starting bool `json:"starting,omitempty"`

	// certified is the name in the certificate of whoever gave the answer, if there is TLS.
	certified string
}

func (r *incarnation) serveNodeInfo(w http.ResponseWriter, request *http.Request) {
	asker := r.hearOfHistory(request)
	// Any other node gets its answer. It may be making sure that this cluster has stopped.
	sameRestore := asker != "" || request.Host == askingHost && r.dataDir.has(backupFile)
	supports, _ := strconv.ParseUint(request.Header.Get(supportsHeader), 10, 32)
	if err := r.dataDir.checkBuild("this node", version.Version(supports)); err != nil && sameRestore {
		if asker != "" {
			r.outdated.note(asker)
		}
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	late := asker != "" && r.hasGoneOn(request.Context())
	self := r.dataDir.get()
	w.Header().Set("Content-Type", "application/json")
	c := nodeInfo{
		Node: self.Node, Ticket: self.Ticket, Process: r.dataDir.process, Address: r.config.Advertise, Retired: self.Retired,
		charter: self.charter, Size: self.Members.Size, Memberships: self.Members.Memberships, Starting: !r.isReady(), Supports: version.Newest,
	}
	if recorded, err := vouch.Parse(*r.dataDir.lastCounter.Load()); err == nil {
		c.Heard = recorded.Counters()
		if late {
			c.Own = recorded.Own
		}
		c.Brought, c.Pardons = brought(self.Disk, recorded), r.hasMoved()
	}
	c.Waiting, c.Lacking = r.dataDir.waiting.Load(), r.dataDir.wholeAs.Load() != self.Disk
	if moved := r.book.shared.Load(); moved != nil {
		c.Moved = *moved
	}
	_ = json.NewEncoder(w).Encode(c)
}

func (r *incarnation) fetchNodeInfo(ctx context.Context, address string) (nodeInfo, error) {
	return r.fetchNodeInfoWithin(ctx, address, nodeInfoTimeout)
}

func (r *incarnation) fetchNodeInfoWithin(ctx context.Context, address string, timeout time.Duration) (c nodeInfo, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+shift(address, httpPort)+httpapi.NodeInfoPath, nil)
	if err != nil {
		return c, err
	}
	request.Host = askingHost
	request.Header.Set(supportsHeader, strconv.Itoa(int(version.Newest)))
	r.announceHistory(request)
	// TLS, if there is any, comes with the connection.
	var certified atomic.Value
	dial := func(ctx context.Context, _, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		conn, err := r.identity.DialNode(ctx, address)
		certified.Store(certs.Holder(conn))
		return conn, err
	}
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: dial}, Timeout: timeout}
	response, err := client.Do(request)
	if err != nil {
		return c, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 500))
		if response.StatusCode == http.StatusForbidden {
			return c, fmt.Errorf("%s %w: %s", address, errForbidden, strings.TrimSpace(string(reason)))
		}
		return c, fmt.Errorf("%s answers %s: %s", address, response.Status, strings.TrimSpace(string(reason)))
	}
	err = json.NewDecoder(io.LimitReader(response.Body, maxNodeInfoBytes)).Decode(&c)
	c.certified = certified.Load().(string)
	return c, err
}

// meet ties the data directory to a cluster, and makes sure that no other process has this node's name.
func (r *incarnation) meet() error {
	c := &r.config
	if r.dataDir.get().Cluster == "" && len(c.Metadata) == 0 {
		if err := r.findCluster(); err != nil {
			return err
		}
	}
	if len(c.Metadata) > 0 && r.dataDir.get().Members.Size > 0 {
		return fmt.Errorf("the data directory %s belongs to another cluster, which embeds its metadata store", c.Dir)
	}
	err := r.dataDir.update(func(m *memory) {
		if len(c.Metadata) > 0 {
			m.Metadata = c.Metadata
		}
		m.Address = cmp.Or(m.Address, m.Nodes[c.Name]) // 0.1.0 did not keep it.
	})
	if err == nil {
		err = r.dialMetadata()
	}
	if err == nil && len(r.dataDir.get().Metadata) > 0 {
		err = r.readCharter()
	} else if err == nil {
		r.expectStore(metastore.Pair{})
	}
	if err != nil {
		return err
	}
	if r.identity != nil {
		retired, admitted, err := r.askWhoBelongs()
		if err != nil {
			return err
		}
		r.identity.SetRetired(r.withRetired(r.dataDir.get().Retired, retired))
		if err := r.restrictToAdmitted(admitted); err != nil {
			return err
		}
	}
	return r.refuseNamesake(r.ctx, r.dataDir.get().Nodes[c.Name])
}

// findCluster waits until some node has a cluster, or all the initial members have none.
//
// An initial member with an empty directory cannot tell a first start from the loss of its
// disk, and nor can a majority of them: one may have lost its disk and the other
// have never been started. So it takes every initial member to found a cluster.
func (r *incarnation) findCluster() error {
	c, seeds, backup := &r.config, r.config.seeds(), r.dataDir.get().Backup
	complained, pause := time.Now(), meetPause
	for {
		nodeInfos, errs := r.gatherNodeInfos(seeds)
		if i := slices.IndexFunc(nodeInfos, r.suits); i >= 0 {
			err := r.checkLateArrival(nodeInfos[i].Cluster, union(slices.Collect(maps.Values(nodeInfos[i].Nodes)), seeds[i:i+1]))
			if errors.Is(err, errNobodyAnswers) { // That node has only just stopped.
				continue
			} else if err != nil {
				return err
			}
			return r.adopt(nodeInfos[i])
		}
		var (
			silent, retired []string
			descent         lineage.Descent
		)
		tickets := map[string]uint64{}
		for i, nodeInfo := range nodeInfos {
			switch {
			case r.identity != nil && (errors.Is(errs[i], io.EOF) || errors.Is(errs[i], syscall.ECONNRESET)):
				errs[i] = fmt.Errorf("%s hung up, and its log says why (%w)", seeds[i], errs[i])
			case errors.Is(errs[i], errForbidden):
			case errs[i] != nil:
				silent = append(silent, seeds[i])
			case nodeInfo.Cluster != "":
				_, errs[i] = r.enter(nodeInfo)
			case nodeInfo.Backup != backup || backup != "" && nodeInfo.Descent == nil:
				errs[i] = errNotAlike(nodeInfo.Node)
			case backup != "":
				descent, errs[i] = descent.With(*nodeInfo.Descent)
			}
			if errs[i] == nil {
				tickets[nodeInfo.Node], retired = nodeInfo.Ticket, append(retired, nodeInfo.Retired...)
			}
		}
		_, initialMember := c.InitialMembers[c.Name]
		switch older := olderFounders(nodeInfos); {
		case !initialMember || len(tickets) != len(c.InitialMembers):
		case slices.Contains(older, c.Name):
			if err := r.renewBeforeFounding(); err != nil {
				return err
			}
		case len(older) > 0:
			errs = append(errs, fmt.Errorf("%s is an older copy, and takes a new identity once it reaches all the initial members", older[0]))
		default:
			founded := found(c.InitialMembers, tickets, backup)
			if founded.Retired = retired; backup != "" {
				founded.descend(descent)
			}
			return r.adopt(founded)
		}
		if time.Since(complained) > complainEvery {
			complained, pause = time.Now(), 10*meetPause
			c.Logger.Warn("waiting for a node that has a cluster, or for all the initial members; if they are gone, use --join",
				"asked", strings.Join(seeds, ","), "silent", strings.Join(silent, ","), "reasons", errors.Join(errs...))
		}
		if !sleep.For(r.ctx, pause) {
			return context.Cause(r.ctx)
		}
	}
}

// suits reports whether the info names a cluster that this node may join.
func (r *incarnation) suits(c nodeInfo) bool {
	_, err := r.enter(c)
	return c.Cluster != "" && err == nil
}

// gatherNodeInfos asks all the addresses at once, and stops at the first answer that suits.
func (r *incarnation) gatherNodeInfos(addresses []string) ([]nodeInfo, []error) {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	nodeInfos, errs := make([]nodeInfo, len(addresses)), make([]error, len(addresses))
	var asking sync.WaitGroup
	for i, address := range addresses {
		asking.Go(func() {
			if nodeInfo, err := r.fetchNodeInfo(ctx, address); err != nil {
				errs[i] = err
			} else if err := r.dataDir.checkBuild(nodeInfo.Node, nodeInfo.Supports); err != nil {
				errs[i] = err
			} else if initialMembers := r.config.InitialMembers; len(initialMembers) > 0 && initialMembers[nodeInfo.Node] != address {
				errs[i] = fmt.Errorf("%s is node %s, which the initial members do not have there", address, nodeInfo.Node)
			} else if nodeInfos[i] = nodeInfo; r.suits(nodeInfo) {
				cancel()
			}
		})
	}
	asking.Wait()
	return nodeInfos, errs
}

// found describes the cluster of the initial members that hold those tickets. Each of
// them works out the same.
func found(initialMembers map[string]string, tickets map[string]uint64, backup origin) nodeInfo {
	c := nodeInfo{charter: charter{Backup: backup, Tickets: tickets, Nodes: initialMembers}, Size: len(initialMembers)}
	sum := sha256.New()
	for _, name := range slices.Sorted(maps.Keys(initialMembers)) {
		fmt.Fprintln(sum, name, initialMembers[name], tickets[name])
		c.Memberships = append(c.Memberships, etcd.Membership{Name: name, Peer: peerOf(initialMembers[name])})
	}
	if backup != "" {
		c.Admitted = slices.Sorted(maps.Keys(initialMembers))
	}
	c.Cluster = fmt.Sprintf("%x", sum.Sum(nil)[:8])
	return c
}

// adopt makes the cluster in a [nodeInfo] this node's. Only the very directory that helped to
// found it may start one of the first members.
func (r *incarnation) adopt(c nodeInfo) error {
	entered, err := r.enter(c)
	if err != nil {
		return err
	}
	return r.dataDir.update(func(m *memory) {
		m.charter, m.Retired = entered, r.withRetired(m.Retired, c.Retired) // A restored store may know of no retirement.
		m.Address = cmp.Or(m.Address, moving)
		m.Members = members.State{Size: c.Size, Memberships: c.Memberships, Founding: c.Tickets[m.Node] == m.Ticket}
	})
}

// readCharter asks an operator's own store which cluster it holds.
func (r *incarnation) readCharter() error {
	var (
		cluster  string
		identity metastore.Pair
	)
	err := r.loop.Do(r.ctx, func(t *loop.Task) (err error) {
		cluster, identity, err = metastore.ClusterID(t, r.kv.KV)
		return err
	})
	if err != nil {
		return err
	}
	if own := r.dataDir.get().Cluster; own != "" && own != cluster {
		return fmt.Errorf("the data directory %s belongs to another cluster: %s, and this is %s", r.config.Dir, own, cluster)
	}
	// The marks have gone with the restore. If that cluster had itself begun as this backup, or as none, the store would pass for restored.
	if self := r.dataDir.get(); self.Cluster == "" && slices.Contains(self.Ancestors, cluster) {
		return fmt.Errorf("the data directory %s has been restored, and etcd still holds the cluster %s that it has left: "+
			"stop every node, restore those that have not been, and delete etcd's keys under %s", r.config.Dir, cluster, storePrefix)
	}
	if err := r.joinOwnStore(cluster); err != nil {
		return err
	}
	if err := r.dataDir.update(func(m *memory) { m.Cluster = cluster }); err != nil { // Before any mark of that cluster.
		return err
	}
	r.expectStore(identity)
	nodes, err := loop.Run(r.ctx, r.loop, func(t *loop.Task) ([]metastore.Node, error) { return metastore.ReadNodes(t, r.kv.KV) })
	if err != nil {
		return err
	}
	for _, n := range nodes {
		if err := r.refuseMovedName(n); err != nil {
			return err
		}
	}
	return r.dataDir.update(func(m *memory) {
		m.Nodes = map[string]string{}
		for _, n := range nodes {
			if n.State != metastore.Retired {
				m.Nodes[n.Name] = n.Address
			} else if r.identity != nil {
				m.Retired = r.withRetired(m.Retired, []string{n.Name})
			}
		}
	})
}
