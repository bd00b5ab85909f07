package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/switchyard-log/switchyard/api"
)

// RetireNode has everything moved off a node, live or dead, and the node then
// removed. It returns once the cluster has taken that on: see [Client.Retirement].
func (c *Client) RetireNode(ctx context.Context, name string) error {
	return c.retire(ctx, &api.RetireNodeRequest{Node: name})
}

// CancelRetirement puts a node that is still retiring back into service.
func (c *Client) CancelRetirement(ctx context.Context, name string) error {
	return c.retire(ctx, &api.RetireNodeRequest{Node: name, Cancel: true})
}

func (c *Client) retire(ctx context.Context, request *api.RetireNodeRequest) error {
	_, err := changeCluster(ctx, c, func(ctx context.Context, to *conn, a *api.Attempt) (*api.RetireNodeResponse, error) {
		request.Attempt = a
		return api.NewAdminClient(to).RetireNode(ctx, request)
	})
	return err
}

// DrainNode begins a node's maintenance, which may take so long, or sets its time anew. It is refused if the node's stop
// would cost any majority. It returns once the cluster has taken it on: see [Client.Drainage].
func (c *Client) DrainNode(ctx context.Context, name string, d time.Duration) error {
	return c.drain(ctx, &api.DrainNodeRequest{Node: name, Duration: durationpb.New(d), RequestId: rand.Uint64()})
}

// UndrainNode ends a node's maintenance.
func (c *Client) UndrainNode(ctx context.Context, name string) error {
	return c.drain(ctx, &api.DrainNodeRequest{Node: name, Cancel: true})
}

func (c *Client) drain(ctx context.Context, request *api.DrainNodeRequest) error {
	_, err := changeCluster(ctx, c, func(ctx context.Context, to *conn, a *api.Attempt) (*api.DrainNodeResponse, error) {
		request.Attempt = a
		return api.NewAdminClient(to).DrainNode(ctx, request)
	})
	return err
}

// Drainage is done once a drained node leads nothing, and may be stopped.
func (c *Client) Drainage(ctx context.Context, name string) (*api.Progress, error) {
	return c.progress(ctx, &api.GetProgressRequest{Of: &api.GetProgressRequest_DrainedNode{DrainedNode: name}})
}

// Redundancy says what is left to do before the cluster could lose any one machine.
func (c *Client) Redundancy(ctx context.Context) (*api.Progress, error) {
	return query(ctx, c, func(ctx context.Context, to *conn) (*api.Progress, error) {
		return api.NewAdminClient(to).GetRedundancy(ctx, &api.GetRedundancyRequest{})
	})
}

// Retirement says what is left on a retiring node. Once it is done, the machine is safe to
// remove, and the cluster could lose any one of the others.
func (c *Client) Retirement(ctx context.Context, name string) (*api.Progress, error) {
	return c.progress(ctx, &api.GetProgressRequest{Of: &api.GetProgressRequest_Node{Node: name}})
}

func (c *Client) progress(ctx context.Context, request *api.GetProgressRequest) (*api.Progress, error) {
	return query(ctx, c, func(ctx context.Context, to *conn) (*api.Progress, error) {
		return api.NewAdminClient(to).GetProgress(ctx, request)
	})
}

// Migrate swaps the log to a protocol, and has every older segment that is not
// archived moved to it. It returns once the cluster has taken that on: see [Log.Moving].
// For a log with one replica it must be [Confirmed].
func (l *Log) Migrate(ctx context.Context, protocol string, options ...ChangeOption) error {
	_, err := l.move(ctx, &api.MoveSegmentsRequest{Log: l.name, Protocol: protocol, Confirmed: confirmed(options)})
	return err
}

// Archive has the segments that lie wholly before a position moved to an s3:// or
// file:// URL, and returns where they end. Like [Log.Migrate] it does not wait, and
// it takes the place of any earlier migration or archiving. It must be [Confirmed], since
// the archive will hold the only copy: see [Log.ArchiveMirrored].
func (l *Log) Archive(ctx context.Context, before uint64, location string, options ...ChangeOption) (uint64, error) {
	return l.ArchiveMirrored(ctx, before, location, "", options...)
}

// ArchiveMirrored is [Log.Archive] with a second copy at another URL. A read takes either
// copy, and damage to one is repaired from the other.
func (l *Log) ArchiveMirrored(ctx context.Context, before uint64, location, mirror string, options ...ChangeOption) (uint64, error) {
	return l.move(ctx, &api.MoveSegmentsRequest{
		Log: l.name, Protocol: api.ArchiveProtocol, Location: location, Mirror: mirror, Before: &before, Confirmed: confirmed(options),
	})
}

// CancelMove stops a migration or an archiving. What has moved stays where it is.
func (l *Log) CancelMove(ctx context.Context) error {
	_, err := l.move(ctx, &api.MoveSegmentsRequest{Log: l.name})
	return err
}

func (l *Log) move(ctx context.Context, request *api.MoveSegmentsRequest) (uint64, error) {
	response, err := changeCluster(ctx, l.client, func(ctx context.Context, to *conn, a *api.Attempt) (*api.MoveSegmentsResponse, error) {
		request.Attempt = a
		return api.NewAdminClient(to).MoveSegments(ctx, request)
	})
	if err == nil {
		l.setLastMove(response.Move)
	}
	return response.GetBefore(), err
}

// Moving says what is left of the migration or archiving that this handle began last. It fails with [ErrSuperseded] if another
// caller's swap or move keeps that from finishing. If the handle has begun none, it reports on the log's last, whoever began it.
// Parts of one program that move a log independently each need a handle of their own: see [Log.Only].
func (l *Log) Moving(ctx context.Context) (*api.Progress, error) {
	return l.client.progress(ctx, &api.GetProgressRequest{Of: &api.GetProgressRequest_Log{Log: l.name}, Move: l.lastMove()})
}

// SetPolicy replaces the log's policy, which [Log.Chain] shows. A policy whose
// limits the log is already beyond must be [Confirmed], and so must a new archive in a directory without a mirror, or the loss of a mirror.
func (l *Log) SetPolicy(ctx context.Context, policy *api.Policy, options ...ChangeOption) error {
	_, err := changeLog(ctx, l, func(ctx context.Context, to *conn, id uint64, a *api.Attempt) (*api.SetPolicyResponse, error) {
		return api.NewAdminClient(to).SetPolicy(ctx, &api.SetPolicyRequest{Log: l.name, LogId: id, Attempt: a, Policy: policy, Confirmed: confirmed(options)})
	})
	return err
}

// EditPolicy changes parts of the log's policy, and returns the result. It undoes no other caller's change: if
// one comes between, it calls edit again, with the new policy. It must be [Confirmed] where [Log.SetPolicy] must.
func (l *Log) EditPolicy(ctx context.Context, edit func(*api.Policy), options ...ChangeOption) (*api.Policy, error) {
	var request *api.SetPolicyRequest
	return changeLog(ctx, l, func(ctx context.Context, to *conn, id uint64, a *api.Attempt) (*api.Policy, error) {
		if request == nil || request.Attempt.Revision != a.Revision { // A retry must not edit what an earlier attempt has set.
			// This read follows the attempt's revision, so any change that it misses makes the attempt stale.
			chain, err := api.NewAdminClient(to).GetChain(ctx, &api.GetChainRequest{Log: l.name, PageToken: new(""), Newest: 1})
			if err != nil {
				return nil, err
			}
			edit(chain.Policy)
			request = &api.SetPolicyRequest{Log: l.name, LogId: id, Attempt: a, Policy: chain.Policy, Confirmed: confirmed(options)}
		}
		_, err := api.NewAdminClient(to).SetPolicy(ctx, request)
		return request.Policy, err
	})
}

// Loss returns what cannot be read of the segment with a number: a range of positions,
// which may be empty, and the batches that held them or held no entries. It changes nothing.
func (l *Log) Loss(ctx context.Context, segment uint64) (*api.AcceptLossResponse, error) {
	return l.acceptLoss(ctx, segment, nil, 0)
}

// AcceptLoss gives that up for good, and returns it. It fails instead if the
// range has grown, to start before giveUpFrom.
func (l *Log) AcceptLoss(ctx context.Context, segment, giveUpFrom uint64) (*api.AcceptLossResponse, error) {
	return l.acceptLoss(ctx, segment, &giveUpFrom, 0)
}

// AcceptLossKeeping is [Log.AcceptLoss], and also fails if fewer entries would be kept or
// saved than [Log.Loss] has shown, because another node or an archive has failed since.
func (l *Log) AcceptLossKeeping(ctx context.Context, segment, giveUpFrom, entries uint64) (*api.AcceptLossResponse, error) {
	return l.acceptLoss(ctx, segment, &giveUpFrom, entries)
}

// Confirm enables a log that a restore has disabled. For any other restored log it gives the
// caller's word that its policy and its cursors are right, which lets it be trimmed again.
func (l *Log) Confirm(ctx context.Context) error {
	_, err := changeLog(ctx, l, func(ctx context.Context, to *conn, id uint64, a *api.Attempt) (*api.ConfirmLogResponse, error) {
		return api.NewAdminClient(to).ConfirmLog(ctx, &api.ConfirmLogRequest{Log: l.name, LogId: id, Attempt: a})
	})
	return err
}

func (l *Log) acceptLoss(ctx context.Context, segment uint64, giveUpFrom *uint64, keep uint64) (*api.AcceptLossResponse, error) {
	request := &api.AcceptLossRequest{Log: l.name, Segment: segment, GiveUpFrom: giveUpFrom, KeepEntries: keep}
	return repeatable(ctx, l.client, func() (*api.AcceptLossResponse, error) {
		return changeLog(lengthy(ctx), l, func(ctx context.Context, to *conn, id uint64, a *api.Attempt) (*api.AcceptLossResponse, error) {
			if giveUpFrom != nil {
				if err := l.requireVersionGuard(ctx, to, "accept a loss"); err != nil {
					return nil, err
				}
			}
			request.LogId, request.Attempt = cmp.Or(request.LogId, id), a
			return api.NewAdminClient(to).AcceptLoss(ctx, request)
		})
	})
}

// TakeArchives makes a restored cluster the owner of its logs' segments in every archive, so that it can add to
// them and delete them. It must be [Confirmed] if another cluster owns any. If several do, and not all are its ancestors, from names one of them.
func (c *Client) TakeArchives(ctx context.Context, from string, options ...ChangeOption) error {
	var first error // An attempt that an archive has failed stops its retries too.
	_, err := changeCluster(lengthy(ctx), c, func(ctx context.Context, to *conn, a *api.Attempt) (*api.TakeArchivesResponse, error) {
		response, err := api.NewAdminClient(to).TakeArchives(ctx, &api.TakeArchivesRequest{From: from, Attempt: a, Confirmed: confirmed(options)})
		first = cmp.Or(first, err)
		return response, err
	})
	if err == errOvertaken {
		return api.Errorf(api.Error_UNKNOWN, "some archives may have been taken, and another cluster owns some now: see how it stands, "+
			"and repeat the call if it is still wanted (its first attempt ended with: %s)", api.AsError(first).GetMessage())
	}
	return err
}

// PurgeArchives deletes at once the archived segments that have been trimmed, deleted or moved. It must be [Confirmed] if there
// are any, since they otherwise stay for a day, in case a cluster on copies of this one's disks still needs them.
func (c *Client) PurgeArchives(ctx context.Context, options ...ChangeOption) error {
	_, err := changeCluster(lengthy(ctx), c, func(ctx context.Context, to *conn, a *api.Attempt) (*api.PurgeArchivesResponse, error) {
		return api.NewAdminClient(to).PurgeArchives(ctx, &api.PurgeArchivesRequest{Attempt: a, Confirmed: confirmed(options)})
	})
	return err
}
