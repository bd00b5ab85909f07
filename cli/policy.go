package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

func newLogPolicyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "policy LOG",
		Short: "Show or change how long a log's history is kept, and where",
		Long: `Show a log's policy, after changing the parts that flags name. Zero removes a limit.
The policy acts on whole segments, so a log keeps somewhat more than it says.

Cursors hold back all trimming, the policy's too, unless they are given a limit.
No limit applies to a database's cursors, "snapshots" and "snapshots.NAME".

If the log is already beyond a new limit, the command says what would be trimmed,
and changes nothing without --yes. Raising a limit again saves whatever a cursor
has held back meanwhile.`,
		Example: `  switchyard log policy orders --retain-bytes 2TB --retain-age 7d
  switchyard log policy orders --cursor-age 2d
  switchyard log policy orders --archive-to s3://bucket/orders --archive-mirror s3://other/orders --archive-after 1d`,
		Args: takes("LOG"),
	}
	var edits []func(*api.Policy)
	editAll := func(p *api.Policy) {
		for _, edit := range edits {
			edit(p)
		}
	}
	given := func(flag string, edit func(*api.Policy)) {
		edits = append(edits, func(p *api.Policy) {
			if cmd.Flags().Changed(flag) {
				edit(p)
			}
		})
	}
	size := func(flag, usage string, field func(*api.Policy) *uint64) {
		value := new(byteSize)
		cmd.Flags().Var(value, flag, usage)
		given(flag, func(p *api.Policy) { *field(p) = uint64(*value) })
	}
	age := func(flag, usage string, field func(*api.Policy) **durationpb.Duration) {
		value := cmd.Flags().Duration(flag, 0, usage)
		given(flag, func(p *api.Policy) { *field(p) = durationpb.New(*value) })
	}
	// Retention frees disks with nobody trimming; no gain in speed was measured. It is off because it destroys entries. Set it when
	// readers need only the recent ones, and no program trims the log. See journal/retention.md.
	size("retain-bytes", "trim entries once what follows them takes this much of a disk, checkpoints aside", func(p *api.Policy) *uint64 { return &p.RetainBytes })
	age("retain-age", "trim entries once they are this old", func(p *api.Policy) **durationpb.Duration { return &p.RetainAge })
	// These limits keep a dead reader's cursor from filling the disks; nothing was measured. They are off because a slow reader
	// then misses entries. Set them when room matters more than that reader. See journal/retention.md.
	size("cursor-bytes", "no cursor holds entries once this much follows them", func(p *api.Policy) *uint64 { return &p.CursorBytes })
	age("cursor-age", "no cursor holds entries once they are this old", func(p *api.Policy) **durationpb.Duration { return &p.CursorAge })
	age("archive-after", "archive segments once they have been sealed this long", func(p *api.Policy) **durationpb.Duration { return &p.ArchiveAfter })
	age("dedup-window", "remember an idle writer or an idempotency key this long (default 10m)", func(p *api.Policy) **durationpb.Duration { return &p.DedupWindow })
	size("dedup-bytes", "the size of the deduplication table (default and most 64MiB)", func(p *api.Policy) *uint64 { return &p.DedupBytes })
	// An archive takes old segments off the nodes' disks; the saving in cost was not measured. It is off because it needs a bucket,
	// and leaves one copy for three. Set it when history outgrows the disks. See journal/archive.md.
	archive := cmd.Flags().String("archive-to", "", "the s3:// or file:// `URL` to archive to; empty for none")
	given("archive-to", func(p *api.Policy) {
		p.ArchiveTo = *archive
		if *archive == "" {
			p.ArchiveMirror = ""
			if !cmd.Flags().Changed("archive-after") {
				p.ArchiveAfter = durationpb.New(0)
			}
		}
	})
	// A mirror is what a damaged archive is repaired from; nothing was measured. It is off because it needs a second bucket, as
	// large. Set it unless the archive's store guards against damage and deletion itself. See journal/archive.md.
	mirror := cmd.Flags().String("archive-mirror", "", "a second `URL`, for another copy of what is archived from now on; empty for none")
	given("archive-mirror", func(p *api.Policy) { p.ArchiveMirror = *mirror })
	// It is off because a grant of append is meant to allow appends. The config database sets it on its own log. See journal/bugs/appender-stops-replicas.md.
	adminsOnly := cmd.Flags().Bool("admins-only", false, "take appends only from callers with admin on the log; 'switchyard db' sets this")
	given("admins-only", func(p *api.Policy) { p.AdminsOnly = *adminsOnly })

	confirm := addConfirmation(cmd, "accept the trimming of entries that are already beyond the new limits, an archive that loses its mirror, or a directory that holds the only copy")
	flags := addLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return flags.call(cmd, func(ctx context.Context, c *client.Client) error {
			log := c.Log(args[0])
			chain, err := log.Outline(ctx)
			if err != nil {
				return err
			}
			policy := proto.CloneOf(chain.Policy)
			editAll(policy)
			if policy.ArchiveTo == "" && policy.ArchiveAfter.AsDuration() != 0 {
				return fmt.Errorf("log %q has no archive, so --archive-after needs --archive-to", args[0])
			}
			if !proto.Equal(policy, chain.Policy) {
				if policy, err = log.EditPolicy(ctx, editAll, confirm.options()...); err != nil {
					return explainUnconfirmed(err)
				}
			}
			return flags.print(cmd, policy, func(w io.Writer) { printPolicy(w, policy) })
		})
	}
	return cmd
}

func printPolicy(w io.Writer, p *api.Policy) {
	limit := func(bytes uint64, age time.Duration) string {
		switch {
		case bytes > 0 && age > 0:
			return fmt.Sprintf("%s or %s, whichever is less", humanize.IBytes(bytes), formatDuration(age))
		case bytes > 0:
			return humanize.IBytes(bytes)
		case age > 0:
			return formatDuration(age)
		}
		return "everything"
	}
	archive := "never"
	if p.ArchiveTo != "" {
		archive = fmt.Sprintf("to %s, after %s", p.ArchiveTo, formatDuration(p.ArchiveAfter.AsDuration()))
	}
	if p.ArchiveMirror != "" {
		archive += ", mirrored in " + p.ArchiveMirror
	}
	row(w, "retain:", limit(p.RetainBytes, p.RetainAge.AsDuration()))
	row(w, "cursors may hold:", limit(p.CursorBytes, p.CursorAge.AsDuration()))
	row(w, "archive:", archive)
	if window := p.DedupWindow.AsDuration(); window > 0 {
		row(w, "dedup window:", formatDuration(window))
	}
	if p.AdminsOnly {
		row(w, "appends:", "only by admins")
	}
	if p.DedupBytes > 0 {
		row(w, "dedup table:", humanize.IBytes(p.DedupBytes))
	}
}
