package configdb

import (
	"context"
	"fmt"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/configdb/internal/mvcc"
	"github.com/switchyard-log/switchyard/replica"
)

// A database has one version, which is part of its state and only rises. A replica applies every command that it knows,
// but proposes a command, or writes a format, only once the database has the version that brought it. Until the
// operator raises the version, replicas can therefore be upgraded one at a time, and can go back. The command is
//
//	opUpgrade | the version (8 bytes)

// Version is the newest version to which this build raises a database, other than by a [Fork].
const Version = mvcc.UpgradedVersion

const stampedTakeVersion = 4

// Upgrade raises a database's version to [Version]. From then on a replica of an older build stops, and cannot start.
func Upgrade(ctx context.Context, log *client.Log) error {
	_, err := replica.Submit(ctx, log, upgradeTo(Version))
	return err
}

// confirmedCluster is the cluster version of the release that brought [Version].
const confirmedCluster = 2

// upgradeIfNew has a database whose log is still empty begin at [Version]. It does not while
// the cluster can go back to the last release, since the database must then be able to go back too.
func upgradeIfNew(ctx context.Context, log *client.Log) error {
	bounds, err := log.Bounds(ctx)
	if err != nil || bounds.Tail > 0 {
		return err
	}
	if version, err := log.ClusterVersion(ctx); err != nil || version < confirmedCluster {
		return err
	}
	return Upgrade(ctx, log.Only(bounds.LogId))
}

func upgradeTo(version int64) []byte { return appendNumbers([]byte{byte(opUpgrade)}, uint64(version)) }

// checkKnown fails on a command that only a later build can apply.
func checkKnown(command []byte) error {
	switch {
	case len(command) > 0 && op(command[0]) >= opUnknown:
		return fmt.Errorf("its operation is number %d, which needs a newer version", command[0])
	case len(command) == 9 && op(command[0]) == opUpgrade && numberAt(command[1:], 0) > Version:
		return fmt.Errorf("it raises the database's version to %d, which needs a newer version of this program", numberAt(command[1:], 0))
	}
	return nil
}

// keepVersion raises the version again if the entry that raised it has been lost or skipped.
func (db *DB) keepVersion(ctx context.Context) {
	highest := min(db.store.Version(), Version)
	every(ctx, upkeepInterval, func() {
		version := min(db.store.Version(), Version)
		if highest = max(highest, version); version < highest {
			_, _ = db.replica.Propose(ctx, upgradeTo(highest)) // If it fails, it is due again.
		}
	})
}
