// Command interfaces measures the same appends and reads through every interface, on five nodes on this machine,
// and prints two tables: the rates, and the pauses when a client's node is killed or frozen or its log swaps.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

var (
	binary  = flag.String("binary", "bin/switchyard", "the build of the nodes and of the command line")
	out     = flag.String("out", "", "a directory in which to save the tables too, as interfaces.md")
	rows    = flag.String("rows", "", "measure only the interfaces whose names match this regular expression")
	columns = flag.String("columns", "", "likewise for the columns, as in 'read|kill'")
	runs    = flag.Int("runs", 3, "how often to measure each rate")
	faults  = flag.Int("faults", 5, "how often to cause each fault")
	seconds = flag.Float64("seconds", 2, "how long to measure a rate for")
	mib     = flag.Int("mib", 1024, "a measurement also ends after so many MiB, which the disk must hold several times over")
	at      = flag.String("at", "n2", "the node at which the clients begin for the rates; the log is on n1 to n3, and n1 is its sequencer")
	verbose = flag.Bool("v", false, "print each measurement, with the driver's CPU time")
	driven  = flag.String("drive", "", "be the driver of this interface; see driver.go")
)

// A subject is an interface, and the command that starts its driver.
type subject struct {
	name    string
	command []string
}

func itself(kind string) []string { return []string{os.Args[0], "-binary", *binary, "-drive", kind} }

func subjects() []subject {
	python := []string{"python/.venv/bin/python", "python/tests/bench_driver.py"}
	return []subject{
		{"Go", itself("go")},
		{"Go by gRPC", itself("go-grpc")},
		{"Rust", []string{"clients/rust/target/release/bench-driver"}},
		{"Java", []string{"clients/java/target/bench-driver", "0"}},
		{"Java, warm", []string{"clients/java/target/bench-driver", "5"}},
		{"Python, asyncio", append(python, "asyncio")},
		{"Python, blocking", append(python, "blocking")},
		{"HTTP", itself("http")},
		{"Command line", itself("command")},
	}
}

func main() {
	log.SetFlags(0)
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	work := measure
	if *driven != "" {
		work = func(ctx context.Context) error { return drive(ctx, *driven, flag.Args()) }
	}
	if err := work(ctx); err != nil {
		log.Fatal(err)
	}
}

func measure(ctx context.Context) error {
	wantedRow, err := regexp.Compile(*rows)
	wantedColumn, err2 := regexp.Compile(*columns)
	dir, err3 := os.MkdirTemp("", "switchyard-interfaces-")
	defer os.RemoveAll(dir)
	if err := errors.Join(err, err2, err3); err != nil {
		return err
	}
	r := rig{ctx: ctx, wanted: wantedColumn.MatchString}
	r.subjects = slices.DeleteFunc(subjects(), func(s subject) bool { return !wantedRow.MatchString(s.name) })
	if r.cluster, err = localcluster.Start(ctx, localcluster.Config{Binary: *binary, Dir: dir}); err != nil {
		return err
	}
	defer r.cluster.Stop()
	if r.admin, err = client.Dial(r.cluster.Endpoints()); err != nil {
		return err
	}
	defer r.admin.Close()

	rates, pauses := table{title: "Entries a second", format: "%.0f"}, table{title: "Longest append, in ms", format: "%.1f"}
	if err = r.rates(&rates); err == nil {
		err = r.pauses(&pauses)
	}
	text := "Each cell has the median, and then the lowest and the highest.\n" + rates.String() + pauses.String()
	fmt.Print(text)
	if *out != "" {
		err = errors.Join(err, os.MkdirAll(*out, 0o755), os.WriteFile(filepath.Join(*out, "interfaces.md"), []byte(text), 0o644))
	}
	return err
}

// A table has the figures of every run, by row and column.
type table struct {
	title, format string
	rows, columns []string
	cells         map[[2]string][]float64
}

func (t *table) add(row, column string, figure float64) {
	if t.cells == nil {
		t.cells = map[[2]string][]float64{}
	}
	if !slices.Contains(t.rows, row) {
		t.rows = append(t.rows, row)
	}
	if !slices.Contains(t.columns, column) {
		t.columns = append(t.columns, column)
	}
	cell := [2]string{row, column}
	t.cells[cell] = append(t.cells[cell], figure)
}

func (t *table) String() string {
	if t.cells == nil {
		return ""
	}
	text := fmt.Sprintf("\n| %s | %s |\n|---|%s\n", t.title, strings.Join(t.columns, " | "), strings.Repeat("--:|", len(t.columns)))
	for _, row := range t.rows {
		text += "| " + row
		for _, column := range t.columns {
			text += " | "
			if f := slices.Sorted(slices.Values(t.cells[[2]string{row, column}])); len(f) > 0 {
				text += fmt.Sprintf(t.format+" ("+t.format+" to "+t.format+")", f[len(f)/2], f[0], f[len(f)-1])
			}
		}
		text += " |\n"
	}
	return text
}
