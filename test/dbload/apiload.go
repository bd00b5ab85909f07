package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	updateRate = 200
	watchers   = 4
	configMaps = 200
	// requestTimeout is what kubelet and the controllers allow a call that renews a lease.
	requestTimeout = 10 * time.Second

	namespace = "/api/v1/namespaces/kestrel"
)

// An object is what the load needs of a Kubernetes object, a list of them, or a failure.
type object struct {
	Metadata struct {
		Name    string `json:"name,omitempty"`
		Version int64  `json:"resourceVersion,omitempty,string"`
	} `json:"metadata"`
	Data map[string][]byte `json:"data,omitempty"`
	Code int               `json:"code,omitempty"`
}

func named(name string, data []byte) (o object) {
	o.Metadata.Name, o.Data = name, map[string][]byte{"value": data}
	return o
}

// An apiLoad updates, reads and watches ConfigMaps, and never repeats a request that fails.
type apiLoad struct {
	url    string
	client *http.Client
	record *apiRecord
	// answered has the newest version of each ConfigMap that an update has been answered with.
	answered [configMaps]atomic.Int64

	stopRequests, stopWatches context.CancelFunc
	requests, watches         sync.WaitGroup
}

func startAPILoad(ctx context.Context, url string, secure *tls.Config) (*apiLoad, error) {
	l := &apiLoad{url: url, client: &http.Client{Transport: &http.Transport{TLSClientConfig: secure.Clone(), ForceAttemptHTTP2: true}}, record: new(apiRecord)}
	if err := l.create(ctx); err != nil {
		return nil, err
	}
	var requesting, watching context.Context
	watching, l.stopWatches = context.WithCancel(ctx)
	for i := range watchers {
		from, err := l.list(ctx, i)
		if err != nil {
			l.stopWatches()
			return nil, err
		}
		l.watches.Go(func() { l.watch(watching, i, from) })
	}
	l.record.begin("")
	requesting, l.stopRequests = context.WithCancel(ctx)
	l.requests.Go(func() {
		for n, due := 0, time.Now(); pause(requesting, time.Until(due)) == nil; n, due = n+1, due.Add(time.Second/updateRate) {
			l.requests.Go(func() { l.update(ctx, n) })
			l.requests.Go(func() { l.read(ctx, n) })
		}
	})
	return l, nil
}

// create makes the ConfigMaps, and checks that the largest legal Secret comes back whole.
func (l *apiLoad) create(ctx context.Context) error {
	secret := make([]byte, 1<<20)
	rand.NewChaCha8([32]byte{}).Read(secret)
	_, err := l.call(ctx, http.MethodPost, "/api/v1/namespaces", named("kestrel", nil))
	if err == nil {
		_, err = l.call(ctx, http.MethodPost, namespace+"/secrets", named("large", secret))
	}
	for i := 0; i < configMaps && err == nil; i++ {
		_, err = l.call(ctx, http.MethodPost, namespace+"/configmaps", named(fmt.Sprint(i), []byte("new")))
	}
	if err != nil {
		return err
	}
	got, err := l.call(ctx, http.MethodGet, namespace+"/secrets/large", nil)
	if err == nil && !bytes.Equal(got.Data["value"], secret) {
		err = errors.New("a Secret of 1 MiB came back changed")
	}
	return err
}

// stop gives the watches their time to catch up with the last update.
func (l *apiLoad) stop() *apiRecord {
	l.stopRequests()
	l.requests.Wait()
	for deadline := time.Now().Add(staleAfter); !l.record.caughtUp() && time.Now().Before(deadline); {
		time.Sleep(retryPause)
	}
	l.stopWatches()
	l.watches.Wait()
	return l.record
}

func (l *apiLoad) open(ctx context.Context, method, path string, body any) (io.ReadCloser, error) {
	var encoded []byte
	if body != nil {
		encoded, _ = json.Marshal(body)
	}
	req, err := http.NewRequestWithContext(ctx, method, l.url+path, bytes.NewReader(encoded))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Content-Type", "application/json")
	resp, err := l.client.Do(req)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode >= http.StatusMultipleChoices {
		defer resp.Body.Close()
		reason, _ := io.ReadAll(io.LimitReader(resp.Body, 512))
		return nil, fmt.Errorf("%s %s: %s: %s", method, path, resp.Status, reason)
	}
	return resp.Body, nil
}

func (l *apiLoad) call(ctx context.Context, method, path string, body any) (answer object, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := l.open(ctx, method, path, body)
	if err != nil {
		return answer, err
	}
	defer response.Close()
	return answer, json.NewDecoder(response).Decode(&answer)
}

func (l *apiLoad) update(ctx context.Context, n int) {
	done, name := l.record.request(), fmt.Sprint(n%configMaps)
	answer, err := l.call(ctx, http.MethodPut, namespace+"/configmaps/"+name, named(name, fmt.Appendf(nil, "%750d", n)))
	raise(&l.answered[n%configMaps], answer.Metadata.Version)
	done(answer.Metadata.Version, err)
}

// read gets one ConfigMap, which the API server asks its backend for, or lists it, which
// the API server answers from its cache once the backend's watch has reported enough progress.
func (l *apiLoad) read(ctx context.Context, n int) {
	i := (n + configMaps - 2) % configMaps // one that was updated a moment ago
	path := fmt.Sprint(namespace, "/configmaps/", i)
	if n%4 == 0 {
		path = fmt.Sprint(namespace, "/configmaps?fieldSelector=metadata.name%3D", i)
	}
	least, done := l.answered[i].Load(), l.record.request()
	answer, err := l.call(ctx, http.MethodGet, path, nil)
	if err == nil && answer.Metadata.Version < least {
		l.record.violate("%s gave version %d after %d had been answered", path, answer.Metadata.Version, least)
	}
	done(0, err)
}

func (l *apiLoad) list(ctx context.Context, watcher int) (version int64, err error) {
	all, err := l.call(ctx, http.MethodGet, namespace+"/configmaps", nil)
	if err == nil {
		l.record.saw(watcher, all.Metadata.Version, true)
	}
	return all.Metadata.Version, err
}

// watch does as an informer does: it resumes where it was, and lists again if it is told that it cannot.
func (l *apiLoad) watch(ctx context.Context, watcher int, from int64) {
	for expired := false; pause(ctx, retryPause) == nil; {
		if !expired {
			from, expired = l.follow(ctx, watcher, from)
		} else if version, err := l.list(ctx, watcher); err == nil {
			from, expired = version, false
		}
	}
}

func (l *apiLoad) follow(ctx context.Context, watcher int, from int64) (reached int64, expired bool) {
	events, err := l.open(ctx, http.MethodGet, fmt.Sprint(namespace, "/configmaps?watch=true&resourceVersion=", from), nil)
	if err != nil {
		return from, false
	}
	defer events.Close()
	for decoder := json.NewDecoder(events); ; {
		var event struct {
			Type   string
			Object object
		}
		if err := decoder.Decode(&event); err != nil || event.Type == "ERROR" {
			return from, event.Object.Code == http.StatusGone
		}
		from = event.Object.Metadata.Version
		l.record.saw(watcher, from, false)
	}
}
