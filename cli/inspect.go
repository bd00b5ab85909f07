package cli

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"iter"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/internal/serve/apijson"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/node"
)

func newInspectCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "inspect DIR",
		Short: "Check a stopped node's data directory, or dump a copy in it",
		Long: `Verify every checksum in a stopped node's copies of segments, and list them. It
changes nothing, needs no cluster, and fails if any copy is damaged. A copy that is
torn ends in a write that was never acknowledged, which is normal after a crash.
One that is repaired was damaged, and has all of its segment again.

A dump shows what one disk holds, which is not the log: a copy may have gaps, and
may end in entries that were never committed and whose positions went to others.`,
		Example: `  switchyard inspect /var/lib/switchyard
  switchyard inspect /var/lib/switchyard --dump 5f0c2a9e41d7b3a1`,
		Args: takes("DIR"),
	}
	out := addJSONFlag(cmd)
	dump := cmd.Flags().String("dump", "", "print the entries of this `copy`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		dataDir, err := node.OpenStopped(args[0])
		if err != nil {
			return err
		}
		defer dataDir.Close()
		if *dump != "" {
			return dumpCopy(cmd, dataDir, *dump, out.json)
		}
		var f inspectedDataDir
		if f.Node, f.Cluster, f.Format, err = dataDir.Owner(); err != nil {
			return fmt.Errorf("cannot tell whose data directory this is: %w", err)
		}
		if f.Copies, err = inspectCopies(cmd, dataDir, 0, func(batch.Batch, iter.Seq[*batch.Record]) {}); err != nil {
			return err
		}
		return cmp.Or(out.print(cmd, f, f.print), firstDamage(f.Copies))
	}
	return cmd
}

type inspectedDataDir struct {
	Node    string          `json:"node"`
	Cluster string          `json:"cluster"`
	Format  int             `json:"format"`
	Copies  []inspectedCopy `json:"copies"`
}

type inspectedCopy struct {
	Copy    string `json:"copy"`
	Segment string `json:"segment"`
	// Start and End are the positions that it spans, of which it has Entries.
	Start   batch.Position `json:"start"`
	End     batch.Position `json:"end"`
	Entries uint64         `json:"entries"`
	Batches uint64         `json:"batches"`
	Bytes   int64          `json:"bytes"`
	Written time.Time      `json:"written,omitzero"`
	// State is intact, torn, repaired or damaged.
	State  string `json:"state"`
	Damage string `json:"damage,omitempty"`
}

func (c *inspectedCopy) add(b batch.Batch) {
	c.Batches++
	if c.Batches == 1 {
		c.Segment, c.Start = fmt.Sprintf("%016x", b.Segment()), b.Start().Position
	}
	c.End, c.Written = b.End().Position, b.Time().UTC()
	c.Entries += uint64(c.End - b.Start().Position)
}

func inspectCopies(cmd *cobra.Command, dataDir *node.StoppedDataDir, only uint64, visit func(batch.Batch, iter.Seq[*batch.Record])) ([]inspectedCopy, error) {
	var c inspectedCopy
	reports, err := disk.Check(dataDir.Segments(), disk.CheckOptions{Only: only, Visit: func(offset loglet.Offset, raw []byte) {
		var records iter.Seq[*batch.Record]
		b, err := batch.Intact(raw)
		if err == nil {
			records, err = b.Open()
		}
		if err != nil {
			c.Damage = fmt.Sprintf("at offset %d, %v", offset, err)
		} else {
			c.add(b)
			visit(b, records)
		}
	}})
	if err != nil {
		return nil, err
	}
	copies := []inspectedCopy{}
	for report := range reports {
		c.Copy, c.Bytes, c.State = fmt.Sprintf("%016x", report.ID), report.Size, "intact"
		if report.Err != nil {
			c.Damage = report.Err.Error()
		} else if report.Repaired {
			c.State = "repaired"
		} else if report.Damaged {
			c.Damage = "it has lost batches that it once synced"
		}
		if c.Damage != "" {
			c.State = "damaged"
		} else if report.Torn {
			c.State = "torn"
		}
		copies, c = append(copies, c), inspectedCopy{}
		if err := cmd.Context().Err(); err != nil {
			return nil, err
		}
	}
	return copies, nil
}

func firstDamage(copies []inspectedCopy) error {
	for _, c := range copies {
		if c.Damage != "" {
			return fmt.Errorf("copy %s is damaged: %s", c.Copy, c.Damage)
		}
	}
	return nil
}

func (f *inspectedDataDir) print(w io.Writer) {
	fmt.Fprintf(w, "Node %s of cluster %s, in format %d.\n\n", f.Node, f.Cluster, f.Format)
	row(w, "COPY", "SEGMENT", "START", "END", "ENTRIES", "BATCHES", "SIZE", "WRITTEN", "STATE")
	for _, c := range f.Copies {
		written := ""
		if !c.Written.IsZero() {
			written = c.Written.Format(time.DateTime)
		}
		row(w, c.Copy, c.Segment, c.Start, c.End, c.Entries, c.Batches, humanize.IBytes(uint64(c.Bytes)), written, c.State)
	}
}

type dumpedEntry struct {
	apijson.Entry
	Writer   string `json:"writer"`
	Sequence uint64 `json:"sequence"`
}

func dumpCopy(cmd *cobra.Command, dataDir *node.StoppedDataDir, name string, asJSON bool) error {
	id, err := strconv.ParseUint(name, 16, 64)
	if err != nil || id == 0 {
		return fmt.Errorf("%q does not name a copy: take one from the COPY column", name)
	}
	out := bufio.NewWriter(cmd.OutOrStdout()) // It keeps its first error for Flush.
	copies, err := inspectCopies(cmd, dataDir, id, func(b batch.Batch, records iter.Seq[*batch.Record]) {
		position := b.Start().Position
		for r := range records {
			span := batch.Span{Attributes: r.Attributes(position)}
			for tag, entry := range r.Tagged() {
				if asJSON {
					start, end := span.Batch(position)
					described := apijson.Entry{
						Position: uint64(position), Time: apijson.NewTime(b.Time().UTC()), Fence: r.Fence, Generation: r.Generation,
						BatchStart: uint64(start), BatchEnd: uint64(end),
					}
					_ = apijson.NewEncoder(out).Encode(dumpedEntry{described.With(entry, uint64(tag)), fmt.Sprintf("%x", r.Writer), r.Sequence})
				} else {
					fmt.Fprintf(out, "%d\t%q\n", position, entry)
				}
				position++
			}
		}
	})
	if err == nil && len(copies) == 0 {
		err = fmt.Errorf("the data directory has no copy %s", name)
	}
	return cmp.Or(out.Flush(), err, firstDamage(copies))
}
