package main

import (
	"encoding/json"
	"errors"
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
)

// drawAll turns the reports in a folder into a plot for each run, and one table of them all.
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
	var worst, p99, median plotter.XYs
	for _, point := range r.Timeline {
		// A slot in which nothing was answered has no latency, and no place on a logarithmic axis.
		if point.P50 > 0 {
			worst = append(worst, plotter.XY{X: point.At, Y: point.Max})
			p99 = append(p99, plotter.XY{X: point.At, Y: point.P99})
			median = append(median, plotter.XY{X: point.At, Y: point.P50})
		}
	}
	if len(worst) == 0 {
		return nil
	}
	p := plot.New()
	p.Title.Text, p.X.Label.Text, p.Y.Label.Text = r.Case, "seconds, warm-up included", "latency in each tenth of a second, ms"
	p.Y.Scale, p.Y.Tick.Marker, p.Legend.Top, p.Legend.Left = plot.LogScale{}, plot.LogTicks{Prec: -1}, true, true
	grid := plotter.NewGrid()
	grid.Vertical.Color, grid.Horizontal.Color = nil, color.Gray{Y: 220}
	p.Add(grid)
	err := errors.Join(
		addLine(p, "worst", worst, plotutil.DarkColors[0]),
		addLine(p, "p99", p99, plotutil.DarkColors[3]),
		addLine(p, "median", median, plotutil.DarkColors[2]))
	p.Y.Min = min(p.Y.Min, 1)
	if len(r.Events) > 0 {
		err = errors.Join(err, addEvents(p, r))
	}
	return errors.Join(err, p.Save(12*vg.Inch, 4*vg.Inch, path))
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
	p.Y.Max, p.Legend.YOffs = height*math.Pow(step, 2.5), -vg.Inch*2/3
	return nil
}

func addLine(p *plot.Plot, name string, points plotter.XYs, c color.Color) error {
	line, err := plotter.NewLine(points)
	if err != nil {
		return err
	}
	line.Color = c
	p.Add(line)
	p.Legend.Add(name, line)
	return nil
}
