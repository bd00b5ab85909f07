package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/serve/apijson"
)

func newLogDescribeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "describe LOG",
		Short: "Show a log's extent, size, layout and policy",
		Long: `Show a log on one screen: its entries and their times, the size of one copy, where
it is written, its fence, its cursors and its policy. If the log does not answer
within a third of --timeout, the command says why, and shows what the chain has.`,
		Example: `  switchyard log describe orders
  switchyard log describe orders --json | jq .bytes`,
		Args: takes("LOG"),
	}
	flags := addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			log, d := c.Log(args[0]), &description{Name: args[0]}
			brief, cancel := context.WithTimeout(ctx, flags.timeout/3)
			defer cancel()
			if err := d.askLog(brief, log); err != nil {
				d.Problem = api.AsError(err).Message
			}
			chain, err := log.Outline(ctx)
			if err != nil {
				return err
			}
			d.addChain(chain)
			return flags.print(cmd, d, func(w io.Writer) { d.print(w, chain) })
		})
	}
	return cmd
}

// A description is what "log describe" prints. What only the log itself can say is nil if it has not.
type description struct {
	Name       string        `json:"name"`
	TrimPoint  uint64        `json:"trim_point"`
	Tail       *uint64       `json:"tail"`
	Entries    *uint64       `json:"entries"`
	FirstTime  *apijson.Time `json:"first_time"`
	LastTime   *apijson.Time `json:"last_time"`
	Fence      *uint64       `json:"fence"`
	Generation *uint64       `json:"generation"`
	Problem    string        `json:"problem"`
	// Copy is the JSON form of copied, which only a copy of another log has.
	Copy   any `json:"copy,omitempty"`
	copied *api.CopyState
	// Stop is the JSON form of the record that only a stopped log has.
	Stop any `json:"stop,omitempty"`

	Bytes            uint64  `json:"bytes"`
	ArchivedBytes    uint64  `json:"archived_bytes"`
	Segments         int     `json:"segments"`
	UnderReplicated  int     `json:"under_replicated_segments"`
	CompressionRatio float64 `json:"compression_ratio,omitempty"`

	Layout     any      `json:"layout"`
	SwappingTo string   `json:"swapping_to"`
	Sequencer  string   `json:"sequencer"`
	Nodes      []string `json:"nodes"`
	Holders    []string `json:"holders,omitempty"`
	Pinned     []string `json:"pinned"`
	Cursors    uint64   `json:"cursor_count"`
	Policy     any      `json:"policy"`
}

func (d *description) askLog(ctx context.Context, log *client.Log) error {
	bounds, err := log.Bounds(ctx)
	if err != nil {
		return err
	}
	d.Tail, d.Fence, d.Generation = &bounds.Tail, &bounds.Fence, &bounds.Generation
	d.CompressionRatio = bounds.CompressionRatio
	if d.copied = bounds.Copy; d.copied != nil {
		d.Copy = apijson.Message(d.copied)
	}
	timeOf := func(which client.ReadOption) (*apijson.Time, error) {
		for entry, err := range log.Read(ctx, which, client.To(bounds.Tail)) {
			if err != nil {
				return nil, err
			}
			return new(apijson.NewTime(entry.Time)), nil
		}
		return nil, nil
	}
	if d.LastTime, err = timeOf(client.Last(1)); err == nil {
		d.FirstTime, err = timeOf(client.Limit(1))
	}
	return err
}

func (d *description) addChain(chain *api.GetChainResponse) {
	open := chain.Segments[len(chain.Segments)-1]
	d.TrimPoint, d.Segments, d.Cursors = chain.TrimPoint, len(chain.Segments), uint64(len(chain.Cursors))
	d.Layout, d.Policy = apijson.Message(chain.Layout), apijson.Message(chain.Policy)
	d.SwappingTo, d.Sequencer, d.Nodes = chain.SwappingTo, open.Sequencer, append([]string{}, open.Nodes...)
	d.Holders = open.Holders
	if chain.Stop != nil {
		d.Stop = apijson.Message(chain.Stop)
	}
	d.Pinned = append([]string{}, chain.Pinned...)
	if older := chain.Older; older != nil {
		d.Segments, d.UnderReplicated = d.Segments+int(older.Segments), int(older.UnderReplicatedSegments)
		d.Bytes, d.ArchivedBytes = older.Bytes, older.ArchivedBytes
	}
	for _, s := range chain.Segments {
		d.Bytes += s.Bytes
		if s.Location != "" {
			d.ArchivedBytes += s.Bytes
		}
		if s.UnderReplicated {
			d.UnderReplicated++
		}
	}
	if d.Tail != nil {
		d.Entries = new(entriesBetween(chain, chain.TrimPoint, *d.Tail))
	}
}

// entriesBetween leaves out the positions that were lost, of which one accepted loss makes a million million.
func entriesBetween(chain *api.GetChainResponse, from, to uint64) (n uint64) {
	if end := min(chain.Segments[0].Start, to); chain.Older != nil && from < end {
		n = end - from // The segments that are not listed have lost nothing.
	}
	for _, s := range chain.Segments {
		if start, end := max(s.Start, from), min(*cmp.Or(s.End, &to), to); start < end {
			n += end - start
		}
	}
	return n
}

func (d *description) print(w io.Writer, chain *api.GetChainResponse) {
	row(w, "log:", d.Name)
	if d.Problem != "" {
		row(w, "problem:", d.Problem)
	}
	if d.Tail == nil {
		row(w, "entries:", fmt.Sprintf("from position %d", d.TrimPoint))
	} else {
		row(w, "entries:", fmt.Sprintf("%d, from position %d to before %d", *d.Entries, d.TrimPoint, *d.Tail))
		row(w, "fence:", fmt.Sprintf("%d, in generation %d", *d.Fence, *d.Generation))
		if *d.Fence == api.StopFence {
			row(w, "stopped:", "the log takes no appends until 'switchyard log reset-fence'")
		}
	}
	if heir := chain.Stop.GetHeir(); heir != nil {
		row(w, "heir:", describeHeir(heir))
	}
	if d.copied != nil {
		row(w, "source:", describeCopy(d.copied, *d.Tail))
	}
	if d.FirstTime != nil && d.LastTime != nil {
		row(w, "times:", fmt.Sprintf("%s to %s", *d.FirstTime, *d.LastTime))
	}
	size := humanize.IBytes(d.Bytes)
	if d.ArchivedBytes > 0 {
		size += fmt.Sprintf(", of which %s is archived", humanize.IBytes(d.ArchivedBytes))
	}
	row(w, "size:", size)
	segments := fmt.Sprintf("%d, rolling at %s", d.Segments, humanize.IBytes(chain.Layout.SegmentBytes))
	if d.UnderReplicated > 0 {
		segments += fmt.Sprintf("; %d under-replicated", d.UnderReplicated)
	}
	row(w, "segments:", segments)
	protocol := fmt.Sprintf("%s, with %d replicas", chain.Layout.Protocol, chain.Layout.Replicas)
	if d.SwappingTo != "" {
		protocol += "; swapping to " + d.SwappingTo
	}
	row(w, "protocol:", protocol)
	row(w, "commit rule:", cmp.Or(chain.Layout.Commit, api.CommitWitnessed)) // Release 0.1.0 has no other, and names none.
	if codec := chain.Layout.Compress; d.CompressionRatio > 0 {
		row(w, "compression:", fmt.Sprintf("%s, lately %.1f to 1", codec, d.CompressionRatio))
	} else {
		row(w, "compression:", cmp.Or(codec, api.CompressNone))
	}
	row(w, "sequencer:", d.Sequencer)
	row(w, "nodes:", strings.Join(d.Nodes, ","))
	if len(d.Holders) > 0 {
		row(w, "fourth copy:", strings.Join(d.Holders, ","))
	}
	if len(d.Pinned) > 0 {
		row(w, "pinned to:", strings.Join(d.Pinned, ","))
	}
	cursors := fmt.Sprint(d.Cursors)
	if slowest := slowestFirst(chain.Cursors); len(slowest) > 0 {
		cursors += fmt.Sprintf("; the slowest is %s, at %d", slowest[0], chain.Cursors[slowest[0]])
	}
	row(w, "cursors:", cursors)
	printPolicy(w, chain.Policy)
}
