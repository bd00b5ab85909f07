package knob

import (
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"
)

var Borrow, Inner, Flush, Enc, Sub, Batch, Pat, Rel, A, B, C, D int
var Seq, Rep bool
var SeqAt time.Time

func Us(v int, d time.Duration) time.Duration {
	if v == 0 {
		return d
	}
	return time.Duration(v) * time.Microsecond
}

func init() {
	f := os.Getenv("KNOBS")
	if f == "" || len(os.Args) < 2 || os.Args[1] != "node" {
		return
	}
	go func() {
		last, procs := "", 4
		m := map[string]int{}
		for ; ; time.Sleep(100 * time.Millisecond) {
			Seq = time.Since(SeqAt) < time.Second
			want := 4
			if Seq && m["sp"] > 0 {
				want = m["sp"]
			} else if !Seq && m["op"] > 0 {
				want = m["op"]
			}
			if want != procs {
				procs = want
				runtime.GOMAXPROCS(want)
			}
			b, _ := os.ReadFile(f)
			if string(b) == last || len(b) == 0 {
				continue
			}
			dump(last)
			last = string(b)
			m = map[string]int{}
			for _, kv := range strings.Split(strings.TrimSpace(last), ",") {
				k, v, _ := strings.Cut(kv, "=")
				n := 1
				fmt.Sscan(v, &n)
				m[k] = n
			}
			Borrow, Inner, Flush, Enc, Sub, Batch, Pat, Rel, A, B, C, D = m["bor"], m["in"], m["fl"], m["enc"], m["sub"], m["bat"], m["pat"], m["rel"], m["a"], m["b"], m["c"], m["d"]
		}
	}()
}

var (
	mu    sync.Mutex
	obs   = map[string]*[3]float64{}
	since = time.Now()
)

func Obs(name string, d time.Duration) {
	if !Seq {
		return
	}
	mu.Lock()
	o := obs[name]
	if o == nil {
		o = new([3]float64)
		obs[name] = o
	}
	ms := d.Seconds() * 1e3
	o[0], o[1], o[2] = o[0]+1, o[1]+ms, o[2]+ms*ms
	mu.Unlock()
}

func dump(v string) {
	mu.Lock()
	all, secs := obs, time.Since(since).Seconds()
	obs, since = map[string]*[3]float64{}, time.Now()
	mu.Unlock()
	if !Seq || v == "" {
		return
	}
	s := v
	for _, k := range slices.Sorted(maps.Keys(all)) {
		o := all[k]
		s += fmt.Sprintf(" %sN=%.0f %s=%.2f %sW=%.2f %sB=%.0f", k, o[0]/secs, k, o[1]/o[0], k, o[2]/o[1], k, o[1]/secs/10)
	}
	Note(".obs", s)
}

func Note(ext string, a ...any) {
	if os.Getenv("KNOBS") == "" {
		return
	}
	go func() {
		f, _ := os.OpenFile(os.Getenv("KNOBS")+ext, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
		fmt.Fprintln(f, a...)
		f.Close()
	}()
}
