package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/switchyard-log/switchyard/api"
)

// addLayoutFlags adds the flags that say how segments are stored. What is left
// unset stays zero, for the cluster to fill in.
func addLayoutFlags(cmd *cobra.Command, protocolFlag string) *api.Layout {
	layout := new(api.Layout)
	cmd.Flags().StringVar(&layout.Protocol, protocolFlag, "", "the `name` of the replication protocol, such as quorum, striped or etcd")
	cmd.Flags().Uint32Var(&layout.Replicas, "replicas", 0, "how many copies to keep: 3 or 5")
	// The witnessed rule notices a few more losses, each of which takes three older disks and a fault of every node, and it writes no
	// fourth copy. It is off because an append then waits for three fsyncs and not one. Turn it on where the disks may all go back
	// together, as on one storage array, or where they limit the rate. See journal/fourth-copy.md.
	cmd.Flags().StringVar(&layout.Commit, "commit", "", "the commit `rule`: at first fast, which waits for one fsync on four nodes; witnessed waits for three in series")
	// With JSON, compression let twelve readers follow three times the rate on full links. It is off because each batch then waits for it, and because sizes
	// can leak one writer's entries to another. Turn it on where links or disks are the limit. See journal/compression.md.
	cmd.Flags().StringVar(&layout.Compress, "compress", "", "the `codec` for batches on the disks and links: zstd, or at first none")
	// Four stripes carried 3.9 times what one did, where disks were the limit. Striping is off because it gains only there, and a
	// segment then needs a majority of every stripe. Swap to it when a log outgrows one disk. See journal/striped.md and
	// journal/runs/separate-machines.md.
	cmd.Flags().Uint32Var(&layout.Stripes, "stripes", 0, "how many stripes the striped protocol deals batches over; at first, 4")
	cmd.Flags().StringSliceVar(&layout.Nodes, "nodes", nil, "the `names` of the nodes to prefer, separated by commas; the first is the sequencer")
	// A pin keeps a log on the strongest or nearest machines; the gain was not measured by itself. It is off because only the
	// operator knows which those are, and a saturated sequencer is then relieved only by a pinned node. Turn it on where machines
	// or links differ. See journal/pins.md.
	cmd.Flags().BoolFunc("pin", "keep the log on --nodes in every later segment too, whenever they are well; --pin=false ends that", func(text string) error {
		pin, err := strconv.ParseBool(text)
		layout.Pin = &pin
		return err
	})
	cmd.Flags().Var((*byteSize)(&layout.SegmentBytes), "segment-bytes", "the size at which a segment rolls, such as 64MiB")
	must(cmd.RegisterFlagCompletionFunc("commit", cobra.FixedCompletions([]string{api.CommitFast, api.CommitWitnessed}, cobra.ShellCompDirectiveNoFileComp)))
	must(cmd.RegisterFlagCompletionFunc("compress", cobra.FixedCompletions([]string{api.CompressZstd, api.CompressNone}, cobra.ShellCompDirectiveNoFileComp)))
	must(cmd.RegisterFlagCompletionFunc(protocolFlag, completeProtocol))
	return layout
}

// byteSize is a flag that takes 1MiB, 1MB or 1048576B. It refuses a bare number other than 0,
// because whoever types --retain-bytes 500 is unlikely to mean 500 bytes.
type byteSize uint64

func (*byteSize) Type() string { return "size" }

func (s *byteSize) String() string {
	if *s == 0 {
		return "0"
	}
	return humanize.IBytes(uint64(*s))
}

// parseSize refuses the commas that humanize would drop, since that makes 15 GiB of 1,5GiB.
func parseSize(text string) (uint64, error) {
	if strings.Contains(text, ",") {
		return 0, errors.New("a size has no comma: write it like 1.5GiB or 1500MiB")
	}
	size, err := humanize.ParseBytes(text)
	if errors.Is(err, strconv.ErrSyntax) {
		return 0, errors.New("write a size like 1.5GiB or 1500MiB")
	} else if err == nil && size == 0 && strings.ContainsAny(text, "123456789") {
		return 0, errors.New("that is less than one byte") // It would be rounded to zero, which removes a limit.
	}
	return size, err
}

func (s *byteSize) Set(text string) error {
	size, err := parseSize(text)
	if err == nil && size > 0 && !strings.ContainsFunc(text, unicode.IsLetter) {
		return fmt.Errorf("a size needs a unit, as in %[1]sB, %[1]sMiB or %[1]sGiB", text)
	}
	*s = byteSize(size)
	return err
}

// entrySize is a byteSize that may be a bare number, as the sizes of entries usually are.
type entrySize struct{ *byteSize }

func (s entrySize) Set(text string) error {
	size, err := parseSize(text)
	*s.byteSize = byteSize(size)
	return err
}
