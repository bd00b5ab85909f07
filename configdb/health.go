package configdb

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/switchyard-log/switchyard/internal/process/sleep"
	"github.com/switchyard-log/switchyard/replica"
)

// To a replica that is cut off from the log, but not from its clients, the database
// looks idle. Its watches would stay open and silent, and their caches go stale with
// nobody the wiser. So the replica keeps checking that it can reach the tail. When it
// cannot, it behaves as an etcd member does that has no leader.

var (
	errCutOff = status.Error(codes.Unavailable, "this replica is cut off from the log")
	// errTryAnother refuses a call that has had no effect. etcd's Go client sends a write
	// again, to its next endpoint, only after an error with exactly these words.
	errTryAnother = status.Error(codes.Unavailable, "there is no connection available")
)

// refusalDelay is how long a replica that is cut off holds a call before it refuses it.
// etcd's client tries a hundred times, so if every replica is cut off, a call still
// outlasts an outage of twelve seconds.
const refusalDelay = 100 * time.Millisecond

// writeTimeout is how long a write that is under way may last once the replica is cut off,
// from when it began. Nobody can tell its client whether to send it again, so it is worth
// waiting for the log as long as etcd waits for a quorum.
const writeTimeout = 7 * time.Second

// A contact is a period in which the replica is in touch with the log, or one
// LogTimeout in which it is not. Streams end when a period of the second kind begins.
// So a stream that was opened during an outage lasts until the next, which keeps
// clients that have nowhere else to go from reconnecting in a tight loop.
type contact struct {
	inTouch bool
	// superseded is set if the log answers, but the database may be going on in another.
	superseded error
	// Context ends with the period.
	context.Context
	end context.CancelFunc
}

func newContact(inTouch bool) *contact {
	ctx, end := context.WithCancel(context.Background())
	return &contact{inTouch: inTouch, Context: ctx, end: end}
}

// probe counts a replica that is behind as in touch for as long as it makes progress:
// to send its watchers away would only add to the others' load.
func (db *DB) probe(ctx context.Context) {
	every(ctx, db.config.LogTimeout/10, func() {
		attempt, cancel := context.WithTimeout(ctx, db.config.LogTimeout)
		defer cancel()
		before := db.Status().Position
		superseded := supersededBy(db.replica.Sync(attempt)) // Any other failure than a timeout shows in the replica's trust.
		inTouch := superseded == nil && (attempt.Err() == nil || db.Status().Position > before)
		if old := db.contact.Load(); ctx.Err() == nil && !(inTouch && old.inTouch) {
			next := newContact(inTouch)
			next.superseded = superseded
			db.contact.Store(next)
			old.end()
		}
		if superseded != nil { // The period lasts as long as after a timeout.
			<-attempt.Done()
		}
	})
}

// supersededBy returns the reason, if a tail check has shown that the database's writes may be going to another log.
func supersededBy(err error) error {
	for _, reason := range []error{replica.ErrLogStopped, replica.ErrStandby} {
		if errors.Is(err, reason) {
			return reason
		}
	}
	return nil
}

// requireLeader fails a call that was made WithRequireLeader while the replica is cut off.
func (db *DB) requireLeader(ctx context.Context) error {
	if !db.contact.Load().inTouch && slices.Contains(metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataRequireLeaderKey), rpctypes.MetadataHasLeader) {
		return rpctypes.ErrGRPCNoLeader
	}
	return nil
}

// withLog runs a call that needs the log. Clients take their endpoints in turn, so a
// replica that kept such calls while it is cut off, or restores a snapshot, would soon
// hold all of a client's callers. It refuses new ones. When it is cut off, it fails those
// under way with interrupted, once they have lasted for timeout.
func (db *DB) withLog(ctx context.Context, timeout time.Duration, interrupted error, call func(context.Context) error) error {
	contact := db.contact.Load()
	if !contact.inTouch || db.recovering() {
		if !sleep.For(ctx, refusalDelay) {
			return etcdError(ctx.Err())
		}
		contact = db.contact.Load()
		if !contact.inTouch || db.recovering() {
			return errTryAnother
		}
	}
	bounded, cancel := context.WithCancel(ctx)
	defer cancel()
	deadline := time.Now().Add(timeout)
	defer context.AfterFunc(contact, func() {
		sleep.For(bounded, time.Until(deadline))
		cancel()
	})()
	err := call(bounded)
	if err != nil && ctx.Err() == nil && bounded.Err() != nil {
		return interrupted
	}
	return etcdError(err)
}

// recovering reports whether the replica answers nothing for now, but may again at any moment.
func (db *DB) recovering() bool {
	why := context.Cause(db.replica.Trust())
	return errors.Is(why, replica.ErrRecovering) || errors.Is(why, replica.ErrTied)
}

// winsTie waits up to LogTimeout for a tie to end, and reports whether other replicas have sided with this one's state.
// Reports land one by one, so a right replica is tied for a moment if a wrong one reports first.
func (db *DB) winsTie(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, db.config.LogTimeout)
	defer cancel()
	for restores := db.Status().Restores; ; {
		why := context.Cause(db.replica.Trust())
		if !errors.Is(why, replica.ErrTied) || !sleep.For(ctx, upkeepInterval) {
			return why == nil && db.Status().Restores == restores
		}
	}
}

// unhealthy says why clients should go to another replica, in words that anyone may
// see. A full database is not a reason: all replicas are, and clients must reach one to delete.
func (db *DB) unhealthy() (reason string) {
	switch uncertainty := context.Cause(db.replica.Trust()); {
	case db.Err() != nil:
		return replica.ErrStopped.Error()
	case errors.Is(uncertainty, replica.ErrDiverged):
		return replica.ErrDiverged.Error()
	case errors.Is(uncertainty, replica.ErrTied):
		return replica.ErrTied.Error()
	case uncertainty != nil && db.Status().AwaitsVouch:
		return "the log has lost entries, and the replica waits for 'switchyard db vouch'"
	case uncertainty != nil:
		return replica.ErrRecovering.Error()
	}
	if contact := db.contact.Load(); !contact.inTouch {
		return status.Convert(cmp.Or(contact.superseded, errCutOff)).Message()
	}
	return ""
}

// healthServer is gRPC's health check, for the server as a whole.
type healthServer struct {
	grpc_health_v1.UnimplementedHealthServer
	db *DB
}

func (s healthServer) Check(_ context.Context, req *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	if req.Service != "" {
		return nil, status.Error(codes.NotFound, "unknown service")
	}
	return &grpc_health_v1.HealthCheckResponse{Status: s.status(req)}, nil
}

func (s healthServer) Watch(req *grpc_health_v1.HealthCheckRequest, stream grpc_health_v1.Health_WatchServer) error {
	for sent := grpc_health_v1.HealthCheckResponse_UNKNOWN; ; {
		if now := s.status(req); now != sent {
			if err := stream.Send(&grpc_health_v1.HealthCheckResponse{Status: now}); err != nil {
				return err
			}
			sent = now
		}
		select {
		case <-time.After(upkeepInterval):
		case <-stream.Context().Done():
			return etcdError(stream.Context().Err())
		case <-s.db.Done():
			return rpctypes.ErrGRPCStopped
		}
	}
}

func (s healthServer) status(req *grpc_health_v1.HealthCheckRequest) grpc_health_v1.HealthCheckResponse_ServingStatus {
	switch {
	case req.Service != "":
		return grpc_health_v1.HealthCheckResponse_SERVICE_UNKNOWN
	case s.db.unhealthy() == "":
		return grpc_health_v1.HealthCheckResponse_SERVING
	}
	return grpc_health_v1.HealthCheckResponse_NOT_SERVING
}
