package verify

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
)

//go:embed timeline.html
var timelineHTML string

var timelinePage = template.Must(template.New("timeline").Parse(timelineHTML))

// The plots' size in SVG units. Each unit of width is one bucket of time.
const (
	plotWidth  = 1000
	waitHeight = 200
	rateHeight = 80
	// The wait axis is logarithmic, from shortestWait.
	shortestWait = 100 * time.Microsecond
	waitDecades  = 6
)

type timeline struct {
	Result
	Promises             []checker.Promise
	Waits, Rates         string // SVG paths
	PeakRate             int
	TimeTicks, WaitTicks []mark
	Lanes                []lane
	Marks                []mark // the violations
}

type lane struct {
	Kind  string
	Marks []mark
}

type mark struct {
	At, Width float64
	Text      string
}

// WriteTimeline writes a page that needs no other file: the verdict, and the
// waits of appends above the faults that caused them.
func WriteTimeline(w io.Writer, h *checker.History, result Result) error {
	end := time.Second
	h.Waits(func(sent, _ time.Duration) { end = max(end, sent+1) })
	for _, e := range h.Events() {
		end = max(end, e.Ended)
	}
	x := func(t time.Duration) float64 { return min(plotWidth, plotWidth*float64(t)/float64(end)) }

	page := timeline{Result: result, Promises: checker.Promises}
	page.plot(h, end)
	step := time.Second
	for i := 0; end/step > 15; i++ {
		step = step * []time.Duration{20, 25, 20}[i%3] / 10
	}
	for t := time.Duration(0); t <= end; t += step {
		page.TimeTicks = append(page.TimeTicks, mark{At: x(t), Text: fmt.Sprint(t.Seconds(), " s")})
	}
	for i, wait := 0, shortestWait; i <= waitDecades; i, wait = i+1, wait*10 {
		page.WaitTicks = append(page.WaitTicks, mark{At: waitY(wait), Text: waitLabel(wait)})
	}
	for _, e := range h.Events() {
		i := slices.IndexFunc(page.Lanes, func(l lane) bool { return l.Kind == e.Kind })
		if i < 0 {
			i, page.Lanes = len(page.Lanes), append(page.Lanes, lane{Kind: e.Kind})
		}
		text := fmt.Sprintf("%.2f to %.2f s: %s", e.Began.Seconds(), e.Ended.Seconds(), e.Text)
		page.Lanes[i].Marks = append(page.Lanes[i].Marks, mark{At: x(e.Began), Width: max(1, x(e.Ended)-x(e.Began)), Text: text})
	}
	slices.SortFunc(page.Lanes, func(a, b lane) int { return strings.Compare(a.Kind, b.Kind) })
	for _, v := range result.Examples {
		page.Marks = append(page.Marks, mark{At: x(v.At), Text: v.String()})
	}
	return timelinePage.Execute(w, page)
}

func (page *timeline) plot(h *checker.History, end time.Duration) {
	var worst [plotWidth]time.Duration
	var answered [plotWidth]int
	bucket := end/plotWidth + 1
	h.Waits(func(sent, wait time.Duration) {
		worst[sent/bucket] = max(worst[sent/bucket], wait)
		answered[min(plotWidth-1, (sent+wait)/bucket)]++
	})
	peak := max(1, slices.Max(answered[:]))
	page.PeakRate = int(float64(peak) / bucket.Seconds())
	var waits, rates strings.Builder
	for i := range plotWidth {
		fmt.Fprintf(&waits, "M%d.5 %dV%.1f", i, waitHeight, waitY(worst[i]))
		fmt.Fprintf(&rates, "M%d.5 %dV%.1f", i, rateHeight, rateHeight*(1-math.Sqrt(float64(answered[i])/float64(peak))))
	}
	page.Waits, page.Rates = waits.String(), rates.String()
}

func waitY(wait time.Duration) float64 {
	decades := math.Log10(float64(max(wait, shortestWait)) / float64(shortestWait))
	return waitHeight * (1 - min(1, decades/waitDecades))
}

func waitLabel(wait time.Duration) string {
	if wait < time.Second {
		return fmt.Sprint(float64(wait)/float64(time.Millisecond), " ms")
	}
	return fmt.Sprint(wait.Seconds(), " s")
}
