package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"image/color"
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

// drawAll turns the reports in a folder into a plot for each run, and one table of them all.
func drawAll(dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	table := "| Case | Figure | Each run |\n|---|---|---|\n"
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
				err = drawWaits(reports[i], strings.TrimSuffix(path, ".json")+".png")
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
	if len(reports) == 0 {
		return ""
	}
	for i, f := range reports[0].Figures {
		var values []string
		for _, r := range reports {
			if i < len(r.Figures) && r.Figures[i].Name == f.Name {
				values = append(values, r.Figures[i].rounded())
			}
		}
		text += fmt.Sprintf("| %s | %s | %s |\n", reports[0].Case, f.Name, strings.Join(values, ", "))
	}
	return text
}

// drawWaits plots the wait over time, with the events in a row above it.
func drawWaits(r report, path string) error {
	// A moment in which nothing was answered has no wait, and no place on a logarithmic axis.
	points := slices.DeleteFunc(r.Timeline, func(p bench.Point) bool { return p.P50 <= 0 })
	if len(points) == 0 {
		return nil
	}
	p := plot.New()
	p.Title.Text, p.X.Label.Text, p.Y.Label.Text = r.Case, "seconds, warm-up included", "wait, ms"
	p.Y.Scale, p.Y.Tick.Marker, p.Legend.Top, p.Legend.Left = plot.LogScale{}, plot.LogTicks{Prec: -1}, true, true
	grid := plotter.NewGrid()
	grid.Vertical.Color, grid.Horizontal.Color = nil, color.Gray{Y: 220}
	p.Add(grid)

	var worst, median plotter.XYs
	for _, point := range points {
		worst = append(worst, plotter.XY{X: point.At, Y: point.Max})
		median = append(median, plotter.XY{X: point.At, Y: point.P50})
	}
	err := errors.Join(addLine(p, "worst", worst, plotutil.DarkColors[0]), addLine(p, "median", median, plotutil.DarkColors[2]))

	var kinds []string
	marks, height := map[string]plotter.XYs{}, 1.4*p.Y.Max
	for _, e := range r.Events {
		if marks[e.What] == nil {
			kinds = append(kinds, e.What)
		}
		marks[e.What] = append(marks[e.What], plotter.XY{X: e.At, Y: height})
	}
	for i, kind := range kinds {
		shapes := []draw.GlyphDrawer{draw.PyramidGlyph{}, draw.CrossGlyph{}, draw.RingGlyph{}}
		row := &plotter.Scatter{XYs: marks[kind], GlyphStyle: draw.GlyphStyle{Color: color.Black, Radius: 2.5, Shape: shapes[i%len(shapes)]}}
		p.Add(row)
		p.Legend.Add(kind, row)
	}
	p.Y.Min, p.Y.Max = min(p.Y.Min, 1), 2*height
	return errors.Join(err, p.Save(10*vg.Inch, 3.5*vg.Inch, path))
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
