package main

import (
	"encoding/json"
	"fmt"
	"image/color"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"

	"github.com/switchyard-log/switchyard/internal/harness/bench"
)

// drawAll turns the reports in a directory into a plot for each run, and one table of them all.
func drawAll(dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	table := "| Case | Phase | Figure | Each run |\n|---|---|---|---|\n"
	for _, c := range cases {
		paths, err := filepath.Glob(filepath.Join(dir, c.name+"-[0-9]*.json"))
		if err != nil {
			return err
		}
		reports := make([]report, len(paths))
		for i, path := range paths {
			text, err := os.ReadFile(path)
			if err == nil {
				err = json.Unmarshal(text, &reports[i])
			}
			if err == nil {
				err = drawLatency(reports[i], strings.TrimSuffix(path, ".json")+".png")
			}
			if err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
		}
		table += rows(reports)
	}
	return os.WriteFile(filepath.Join(dir, "table.md"), []byte(table), 0o644)
}

// rows has a line for each figure of one case, with its value in every run.
func rows(reports []report) (text string) {
	var keys []string
	values := map[string][]string{}
	for _, r := range reports {
		for _, l := range r.Lines {
			for _, f := range l.Figures {
				key := r.Case + " | " + l.Phase + " | " + f.Name
				if values[key] == nil {
					keys = append(keys, key)
				}
				values[key] = append(values[key], f.String())
			}
		}
	}
	for _, key := range keys {
		text += fmt.Sprintf("| %s | %s |\n", key, strings.Join(values[key], ", "))
	}
	return text
}

// drawLatency plots the latency over time, with the events above it.
func drawLatency(r report, path string) error {
	if len(r.Timeline) == 0 {
		return nil
	}
	p := plot.New()
	p.Title.Text, p.X.Label.Text, p.Y.Label.Text = r.Case, "seconds, warm-up included, with a point for each tenth", "latency, ms"
	p.Title.Padding = 8
	p.Y.Scale, p.Y.Tick.Marker = plot.LogScale{}, plot.TickerFunc(logTicks)
	grid := plotter.NewGrid()
	grid.Vertical.Color, grid.Horizontal.Color = nil, color.Gray{Y: 220}
	p.Add(grid)
	addLine(p, "worst", r.Timeline, func(p bench.Point) float64 { return p.Max }, plotutil.DarkColors[0])
	addLine(p, "p99", r.Timeline, func(p bench.Point) float64 { return p.P99 }, plotutil.DarkColors[3])
	addLine(p, "median", r.Timeline, func(p bench.Point) float64 { return p.P50 }, plotutil.DarkColors[2])
	p.Y.Min, p.Y.Max, p.X.Max = min(p.Y.Min, 1), max(p.Y.Max, 10), 1.08*p.X.Max // The legend is at the right.
	if len(r.Events) > 0 {
		if err := addEvents(p, r); err != nil {
			return err
		}
	}
	return p.Save(12*vg.Inch, 4*vg.Inch, path)
}

// logTicks labels 1, 2 and 5 in each decade, so that the height of a peak can be read.
func logTicks(low, high float64) (ticks []plot.Tick) {
	for decade := math.Pow(10, math.Floor(math.Log10(low))); decade <= high; decade *= 10 {
		for _, value := range []float64{decade, 2 * decade, 5 * decade} {
			if low <= value && value <= high {
				ticks = append(ticks, plot.Tick{Value: value, Label: rounded(value)})
			}
		}
	}
	return ticks
}

// addEvents marks each event, and names the first of each kind. Neighbouring names are at different heights.
func addEvents(p *plot.Plot, r report) error {
	var (
		marks plotter.XYs
		names plotter.XYLabels
	)
	step := math.Pow(p.Y.Max/p.Y.Min, 0.07)
	height := p.Y.Max * step
	for _, e := range r.Events {
		at := e.At.Sub(r.Started).Seconds()
		marks = append(marks, plotter.XY{X: at, Y: height})
		if !slices.Contains(names.Labels, e.What) {
			names.XYs = append(names.XYs, plotter.XY{X: at, Y: height * math.Pow(step, 0.5+float64(len(names.Labels)%2))})
			names.Labels = append(names.Labels, e.What)
		}
	}
	labels, err := plotter.NewLabels(names)
	if err != nil {
		return err
	}
	p.Add(labels, &plotter.Scatter{XYs: marks, GlyphStyle: draw.GlyphStyle{Color: color.Black, Radius: 2.5, Shape: draw.PyramidGlyph{}}})
	p.Y.Max = height * math.Pow(step, 2.5)
	return nil
}

// addLine leaves a gap wherever nothing was answered.
func addLine(p *plot.Plot, name string, timeline []bench.Point, figure func(bench.Point) float64, c color.Color) {
	style := draw.LineStyle{Color: c, Width: 0.75}
	p.Legend.Add(name, &plotter.Line{LineStyle: style})
	var stretch plotter.XYs
	for _, point := range append(slices.Clip(timeline), bench.Point{}) {
		if point.P50 > 0 {
			stretch = append(stretch, plotter.XY{X: point.At, Y: figure(point)})
		} else if len(stretch) > 0 {
			p.Add(&plotter.Line{XYs: stretch, LineStyle: style})
			stretch = nil
		}
	}
}
