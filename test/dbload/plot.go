package main

import (
	"image/color"
	"math"
	"path/filepath"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/text"
	"gonum.org/v1/plot/vg"
)

// A chart is some curves over the scenario's time, with its chapters marked.
type chart struct {
	file, title string
	logarithmic bool
	curves      []curve
}

type curve struct {
	name  string
	value func(tick stretch) float64
}

var charts = []chart{
	{"rates.png", "Thousands a second", false, []curve{
		{"puts", func(s stretch) float64 { return s.perSecond(s.Puts.count()) / 1000 }},
		{"events sent to services", func(s stretch) float64 { return s.perSecond(s.Events) / 1000 }},
		{"linearizable reads", func(s stretch) float64 { return s.perSecond(s.Reads.count()) / 1000 }},
	}},
	{"latencies.png", "Latencies in milliseconds", true, []curve{
		{"put, max", func(s stretch) float64 { return s.Puts.at(100) }},
		{"visible on every replica, p99", func(s stretch) float64 { return s.Probes.at(99) }},
		{"put, p50", func(s stretch) float64 { return s.Puts.at(50) }},
	}},
	{"memory.png", "Resident memory in MB", false, []curve{
		{"largest replica", func(s stretch) float64 { return float64(s.memory) / 1e6 }},
	}},
}

func (c chart) draw(t *timeline, dir string) error {
	p := plot.New()
	p.Title.Text, p.X.Label.Text = c.title, "seconds"
	p.Y.Min, p.Y.Max, p.Legend.Top, p.Legend.Left, p.Legend.XOffs = 0, 1, true, true, 2.2*vg.Inch
	if c.logarithmic {
		p.Y.Min, p.Y.Scale, p.Y.Tick.Marker = 0.1, plot.LogScale{}, plot.LogTicks{Prec: -1}
	}
	for i, curve := range c.curves {
		var points plotter.XYs
		for _, tick := range t.ticks[min(1, len(t.ticks)):] { // The first includes the setting up.
			if value := curve.value(tick); value > 0 || !c.logarithmic {
				points = append(points, plotter.XY{X: tick.to, Y: value})
			}
		}
		line, err := plotter.NewLine(points)
		if err != nil {
			return err
		}
		line.Color = plotutil.DarkColors[i]
		p.Add(line)
		p.Legend.Add(curve.name, line)
	}
	for _, chapter := range t.chapters {
		top := plotter.XY{X: chapter.from, Y: p.Y.Max}
		label, err := plotter.NewLabels(plotter.XYLabels{XYs: plotter.XYs{top}, Labels: []string{chapter.title}})
		if err != nil {
			return err
		}
		style := &label.TextStyle[0]
		style.Rotation, style.XAlign, style.YAlign, style.Color = math.Pi/2, text.XRight, text.YTop, color.Gray{Y: 110}
		p.Add(label, &plotter.Line{XYs: plotter.XYs{{X: top.X, Y: p.Y.Min}, top}, LineStyle: plotter.DefaultGridLineStyle})
	}
	return p.Save(11*vg.Inch, 4*vg.Inch, filepath.Join(dir, c.file))
}
