package httpapi_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

type page struct {
	t   *testing.T
	ctx context.Context
}

// open shows a page in a real browser. The test fails if the page throws, or
// breaks its own security policy, which forbids all that is not the node's.
func open(t *testing.T, url string) page {
	browser := need(t, "chromium", "chromium-browser", "google-chrome")
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	ctx, stop := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(browser), chromedp.NoSandbox, chromedp.IgnoreCertErrors)...)
	ctx, _ = chromedp.NewContext(ctx)
	var listening sync.WaitGroup
	t.Cleanup(func() {
		stop()
		cancel()
		listening.Wait()
	})
	console := chromedp.Console(ctx)
	listening.Go(func() {
		for m, err := range console {
			if err == nil && !strings.HasPrefix(m.Text, "Failed to load resource") { // An error of the API is for the page to show.
				t.Errorf("the browser's console says: %v", m)
			}
		}
	})
	p := page{t, ctx}
	p.do(chromedp.EmulateViewport(1440, 900), chromedp.Navigate(url))
	return p
}

func (p page) do(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	require.NoError(p.t, chromedp.Do(p.ctx, steps...))
}

// click waits until an element can be seen, and clicks whatever of it is at its centre.
// It aims and clicks in one step, since a redraw between the two may move the element.
func (p page) click(selector string) {
	p.t.Helper()
	eventually(p.t, func(t *assert.CollectT) {
		clicked, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool](fmt.Sprintf(`(() => {
			const element = document.querySelector(%q);
			if (!element?.checkVisibility() || element.disabled) return false;
			element.scrollIntoView({ block: "center" });
			const { x, y, width, height } = element.getBoundingClientRect();
			const hit = document.elementFromPoint(x + width / 2, y + height / 2);
			if (!element.contains(hit)) return false;
			hit.dispatchEvent(new MouseEvent("click", { bubbles: true, cancelable: true }));
			return true;
		})()`, selector)))
		require.NoError(t, err)
		assert.True(t, clicked, "%s cannot be clicked", selector)
	})
}

// enter replaces the text of a field, and submits its form.
func (p page) enter(selector, text string) {
	p.do(chromedp.Evaluate[chromedp.Void](fmt.Sprintf("document.querySelector(%q).value = ''", selector)),
		chromedp.SendKeys(chromedp.CSS(selector), text+"\r"))
}

// shows waits until the texts of the elements that a selector finds, joined by bars, match a pattern.
func (p page) shows(selector, pattern string) {
	p.t.Helper()
	eventually(p.t, func(t *assert.CollectT) {
		text, err := chromedp.Run(p.ctx, chromedp.Evaluate[string](fmt.Sprintf(
			"[...document.querySelectorAll(%q)].filter((e) => e.checkVisibility()).map((e) => e.textContent).join('|')", selector)))
		require.NoError(t, err)
		assert.Regexp(t, pattern, text, selector)
	})
}

func TestAnOperatorWatchesBrowsesSwapsAndRetires(t *testing.T) {
	cluster, sites := start(t, switchyardtest.Nodes(5))
	p := open(t, string(sites["n1"]))
	p.shows("#health", "^Healthy$")
	p.shows("#empty", "no logs yet")

	// The page must show what goes through other nodes than its own.
	s := sites["n2"]
	s.ok(t, "PUT /v1/logs/orders", `{"nodes": ["n3", "n4", "n5"]}`)
	s.ok(t, "POST /v1/logs/orders/entries", `{"entries": ["<img src=x onerror=alert(1)>", {"base64": "/wA="}]}`)
	s.ok(t, "PUT /v1/logs/orders/cursors/billing", `{"position": 1}`)
	s.follow(t, "orders")
	p.shows("#entries .preview", `^<img src=x onerror=alert\(1\)>\|ff 00$`)
	p.shows("#readers td", `^billing\|cursor\|1\|127\.0\.0\.1:\d+\|n2\|0$`)

	loading, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	elsewhere, err := client.Dial(cluster.Endpoints()[1:4])
	require.NoError(t, err)
	defer elsewhere.Close()
	log := elsewhere.Log("orders")
	load.Go(func() {
		for pace := time.Tick(20 * time.Millisecond); loading.Err() == nil; <-pace {
			_, _ = log.Append(loading, []byte("more"))
		}
	})
	p.shows("#figures dd", `^[1-9]\d*\|[^|]+\|[\d.]+ m?s\|`)

	p.click("#open-swap")
	p.enter("#swap input", "paxos")
	p.shows("#swap output", `there is no protocol "paxos"`)
	p.enter("#swap input", "striped")
	p.shows("#track .lane", `^quorum\|striped$`)
	p.shows("#history tr", `stripedswap127\.0\.0\.1:\d+.* m?s\|`)
	p.shows("#rate text[data-protocol]", "striped")

	p.enter("#position", "1")
	p.shows("#entries .preview", `^ff 00\|more`)
	p.click("#track .segment")
	p.shows("#entries .preview", `^<img`)

	// The field takes whole seconds, so the entry to find is the first of a later second than the log's first.
	var first, later client.Entry
	for entry, err := range log.Read(t.Context(), client.Follow()) {
		if require.NoError(t, err); entry.Position == 0 {
			first = entry
		} else if later = entry; later.Time.Unix() > first.Time.Unix() {
			break
		}
	}
	p.do(chromedp.Evaluate[chromedp.Void](fmt.Sprintf("document.querySelector('#time').value = %q", later.Time.Local().Format("2006-01-02T15:04:05"))))
	p.click("#find button")
	p.shows("#entries summary span:first-child", fmt.Sprintf(`^%d\b`, later.Position))

	p.shows("#policy", "^Keeps everything$")
	require.NoError(t, log.SetPolicy(t.Context(), &api.Policy{RetainBytes: 2 << 40, RetainAge: durationpb.New(7 * 24 * time.Hour)}))
	p.shows("#policy", "^Keeps 2.0 TiB or 7 days$")
	p.shows("#figures div", `Size[\d.]+ KiB`)
	const check = `import("./dashboard/samples.js").then(({ kept }) => { document.title = kept("orders").length > 0 ? "kept" : "lost" })`
	p.do(chromedp.Navigate("about:blank"), chromedp.Navigate(string(sites["n1"])), chromedp.Evaluate[chromedp.Void](check))
	eventually(t, func(t *assert.CollectT) {
		title, _ := chromedp.Run(p.ctx, chromedp.Evaluate[string]("document.title"))
		assert.Equal(t, "kept", title)
	})

	cluster.Kill("n5")
	p.shows("#health", "^Not healthy$")
	p.shows("#problems", "NODE_DOWN node n5 has been down")
	p.shows("#track .lacking", "lacks a copy")
	p.shows("#redundancy .job", `^Repair\d+ segments?, .* left`)

	p.click(`[data-node="n5"] button`)
	p.enter("#retire input", "n4")
	p.shows("#retire output", "That is not n5")
	p.enter("#retire input", "n5")
	p.shows("#nodes b", `^n1\|n2\|n3\|n4$`)
	p.shows("#health", "^Healthy$")
	p.shows("#track .lacking, #redundancy .job", "^$")

	cluster.Kill("n1")
	p.shows("#health", "^No answer$")
	p.shows("#elsewhere a", `^n[234](\|n[34])*$`)
	p.click("#elsewhere a")
	p.shows("#problems", "node n1 has been down")
}

// evaluate gives the result of the body of an async function, as JSON.
func (p page) evaluate(body string) string {
	p.t.Helper()
	p.do(chromedp.Evaluate[chromedp.Void](fmt.Sprintf("window.result = undefined; void (async () => { %s })().then((v) => window.result = JSON.stringify(v))", body)))
	var result string
	eventually(p.t, func(t *assert.CollectT) {
		result, _ = chromedp.Run(p.ctx, chromedp.Evaluate[string](`window.result ?? ""`))
		assert.NotEmpty(t, result)
	})
	return result
}

func TestAFailoverIsShownAsItWas(t *testing.T) {
	_, sites := start(t, switchyardtest.Nodes(3), noFalseFailovers)
	sites["n1"].ok(t, "PUT /v1/logs/orders", `{}`)
	p := open(t, string(sites["n1"]))
	p.shows("#history tr", "created")

	// Node a sequences the log and has all its clients, at 1,000 entries a second. It is lost 20 ms before the next poll.
	require.JSONEq(t, `[[980, 98000], [null, null]]`, p.evaluate(`
		const { sample } = await import("./dashboard/samples.js");
		const node = (incarnation, entries, tail) => ({ incarnation, entries, bytes: 100 * entries, waits: [0, 0], tails: tail ? { orders: tail } : {} });
		const at = (second, ...nodes) => ({ time: new Date(1000 * second).toISOString(), wait_bounds_ms: [1], nodes });
		const before = at(0, node("a", 5000, 5000), node("b", 0));
		return [at(1, node("b", 0, 5980)), at(1, node("b", 0))].map((after) => sample(before, after, "orders")).map((s) => [s.rate, s.bytes]);`))

	require.Equal(t, "true", p.evaluate(`
		const row = document.querySelector("#history tr:last-child");
		row.cells[3].textContent = "sequencer a-node-with-a-long-name.eu-west-1.example.com could not keep up, and then two replicas dropped out";
		return row.lastChild.getBoundingClientRect().right <= row.closest(".scroll").getBoundingClientRect().right + 1;`), "a long reason hides the pause")

	// The failover's own segment is replaced at once, and is too narrow for a label.
	require.JSONEq(t, `["paused 21 ms"]`, p.evaluate(`
		const { drawTrack } = await import("./dashboard/track.js");
		const segment = (number, start, end, pause_ms) => ({ number, start, end, pause_ms, protocol: "quorum", nodes: [], bytes: 0, reason: "lost" });
		drawTrack({ cursors: [], segments: [segment(0, 0, 1e6, null), segment(1, 1e6, 1e6 + 10, 21), segment(2, 1e6 + 10, null, 1)] }, 2e6);
		return [...document.querySelectorAll("#track .pause")].map((label) => label.textContent);`))
}

func TestThePageShowsAndAllowsOnlyWhatItsAccessTokenGrants(t *testing.T) {
	t.Parallel()
	p := open(t, "about:blank")
	cluster := localtest.Start(t, localcluster.Config{Nodes: 3, Secure: true})
	c, err := client.Dial(cluster.Endpoints(), cluster.ClientOptions()...)
	require.NoError(t, err)
	defer c.Close()
	require.NoError(t, c.CreateLog(t.Context(), "orders", nil))
	require.NoError(t, c.CreateLog(t.Context(), "payroll", nil))
	use := func(principal, grant string) {
		var token *api.CreateAccessTokenResponse
		require.NoError(t, c.Do(t.Context(), func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
			token, err = api.NewAccessClient(conn).CreateAccessToken(ctx, &api.CreateAccessTokenRequest{Principal: principal, Grants: []string{grant}})
			return err
		}))
		p.click("#open-token")
		p.enter("#token input", token.Text)
	}

	p.do(chromedp.Navigate(cluster.Node("n1").HTTP))
	p.shows("#health", "^No access$")
	use("ann", "read:orders")
	p.shows("#logs b", "^orders$")
	p.shows("#redundancy", "^$")
	p.click("#open-swap")
	p.enter("#swap input", "striped")
	p.shows("#swap output", "admin")
	p.click("#swap .cancel")

	use("bob", "admin:*")
	p.shows("#logs b", `^orders\|payroll$`)
	p.click("#open-swap")
	p.enter("#swap input", "striped")
	p.shows("#history tr", `stripedswapbob@127`)
}
