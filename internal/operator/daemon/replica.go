package daemon

import (
	"context"
	"errors"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/host"
	"meshlock/internal/edge/kv"
	"meshlock/internal/edge/sockets"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/replica"
)

type replicaRole = *keeper[*replica.Replica]

// RunReplica runs a replica until ctx ends.
func RunReplica(ctx context.Context, o Options) error {
	key, err := o.Dir.ReplicaKey()
	if err != nil {
		return err
	}
	s := &supervisor[replicaRole]{Options: o, height: replicaRole.height, report: reportReplica}
	s.start = s.mending(func() (*life[replicaRole], error) {
		l, err := keep(&o, host.Config{Key: key, Listen: o.Config.Listen, Network: sockets.WithProxy(sockets.OS{}), Server: true}, o.openReplicasStore, func(h *host.Host, db *kv.Disk, genesis trust.Checkpoint) (replicaRole, error) {
			r, err := replica.Start(h, replica.Config{Key: key.Public(), DB: db, Genesis: genesis, Peers: o.coordinators(), Early: true, Release: release()})
			if err == nil {
				h.Favour(func(peer trust.PublicKey) bool { return r.Ledger().State().Authority().Lists(peer) })
			}
			return &keeper[*replica.Replica]{r, db, func() query.View { return query.NewView(r.Ledger(), r.Feed().Blocklist()) }, r.Feed, r.Storage, h, key.Public()}, err
		})
		if err != nil {
			return nil, err
		}
		return loadDirectory(l)
	})
	return s.serve(ctx, func(server *control.Server) {
		ledgerRoutes(server, s)
		handleStored(server, s, control.DisableRoute, func(k replicaRole, secret trust.Secret) (control.None, error) {
			return control.None{}, k.role.Feed().Disable(secret)
		})
	})
}

// openReplicasStore takes the mark of being kept from a store that may lack what its replica has acknowledged.
func (o *Options) openReplicasStore(dir string) (*kv.Disk, error) {
	doubted := o.lostWrites() || kv.IsCopy(dir) || kv.Unmarked(dir)
	db, err := kv.Open(dir)
	if err == nil && doubted {
		if err = ledger.Disown(db); err != nil {
			return nil, errors.Join(err, db.Close())
		}
	}
	return db, err
}

// loadDirectory does the slow part of a start, while the replica already seals revocations.
func loadDirectory(l *life[replicaRole]) (*life[replicaRole], error) {
	r := l.role.role
	directory, err := r.Ledger().ReadDirectory()
	if err == nil {
		err = l.host.Do(func() { r.Loaded(directory) })
	}
	if err != nil {
		l.host.Stop()
		l.release()
		return nil, err
	}
	return l, nil
}

func reportReplica(k replicaRole, status *control.Status) {
	own, feed := k.role.Status(), k.role.Feed()
	k.report(status)
	reportOverride(status, own.Override)
	reportReleases(status, own.Releases)
	status.Ready, status.Problem = own.Ready, own.Waiting
	status.LockOff, status.Denials, status.Stale, status.ClockSkew = feed.Blocklist().LockOff(), feed.Blocklist().InForce(), feed.Stale(), feed.Skew()
	status.Replica = &control.ReplicaStatus{Leader: own.Leader, LeaderAddress: own.LeaderName, Storing: own.Storing, Waiting: own.Pending}
	status.Replica.Signers, status.Replica.Votes = tallySigners(status, own.Signers, own.Starting, own.Unable)
}
