package daemon

import (
	"context"
	"os"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/host"
	"meshlock/internal/edge/kv"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
	"meshlock/internal/protocol/bulletin"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/stampbook"
)

// The pages of an export, in bytes of blocks and in rows of stamps.
const blocksPage, stampsPage = 4 << 20, 2048

// keeper is a role that holds the whole log, with its store.
type keeper[T any] struct {
	role T
	db   *kv.Disk
	view func() query.View
	feed func() *feed.Feed
	// storage is how far the role's writes have reached db.
	storage func() *ledger.Live
	env     node.Env
	// linkKey is the key that the node's links prove.
	linkKey trust.PublicKey
}

func (k *keeper[T]) height() uint64 { return k.storage().State().Height() }

// stored delays a successful answer until what the role has written is on its disk.
func stored[T, R any](k *keeper[T], done func(R, error)) func(R, error) {
	return func(reply R, err error) {
		if err != nil {
			done(reply, err)
			return
		}
		k.storage().Disk.Then("", func() { done(reply, nil) })
	}
}

// handleStored is handle for a route whose answer says that something is kept.
func handleStored[T, Q, R any](server *control.Server, s *supervisor[*keeper[T]], route control.Route[Q, R], serve func(*keeper[T], Q) (R, error)) {
	handleLater(server, s, route, func(k *keeper[T], request Q, done func(R, error)) { stored(k, done)(serve(k, request)) })
}

// report fills in what signers and replicas both say of their log.
func (k *keeper[T]) report(status *control.Status) {
	reportHead(status, &k.storage().State().Sight)
	status.StoredHeight, status.Suspended = new(k.storage().Stored()), k.storage().Suspended()
	if err := k.storage().Hung(); err != nil {
		status.Alarms = append(status.Alarms, "disk: "+err.Error())
	}
	if k.storage().RecoveryVoided() {
		status.Alarms = append(status.Alarms, "gap: this server went on without lost blocks, and later ones have voided that recovery, so it has stopped. "+
			"Run `meshlock recover` on a signer that has this alarm")
	}
	status.Alarms = append(status.Alarms, logAlarms(k.feed(), k.storage().Directory(), k.linkKey)...)
}

// keep opens the store, and starts a role on it.
func keep[T any](o *Options, config host.Config, open func(dir string) (*kv.Disk, error), start func(*host.Host, *kv.Disk, trust.Checkpoint) (*keeper[T], error)) (*life[*keeper[T]], error) {
	genesis, err := o.Dir.Genesis()
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(o.Dir.Data(), 0o700); err != nil {
		return nil, err
	}
	db, err := open(o.Dir.Data())
	if err != nil {
		return nil, err
	}
	config.Log = o.Log
	release := func() { db.Close() }
	return begin(config, release, func(h *host.Host) (*keeper[T], error) {
		db.OnFailure(func(err error) { endIfDamaged(h, err) })
		return start(h, db, genesis)
	})
}

func (o *Options) coordinators() (replicas []trust.Coordinator) {
	for _, replica := range o.Config.Coordinators {
		replicas = append(replicas, trust.Coordinator(replica))
	}
	return replicas
}

func reportOverride(status *control.Status, replicas []trust.Coordinator) {
	status.Coordinators = []control.Replica{}
	for _, replica := range replicas {
		status.Coordinators = append(status.Coordinators, control.Replica(replica))
	}
}

// handleSlowly asks a question on the role's goroutine, and works out its answer on the caller's.
func handleSlowly[T, Q, R any](server *control.Server, s *supervisor[T], route control.Route[Q, R], pose func(T, Q) (query.Answer[R], error)) {
	control.Handle(server, route, func(ctx context.Context, request Q) (reply R, err error) {
		answer, err := ask(ctx, s, func(role T) (query.Answer[R], error) { return pose(role, request) })
		if err == nil {
			reply, err = answer()
		}
		return reply, classify(s.met(err))
	})
}

// handleQuery is handleSlowly for a question that needs only a view of the log.
func handleQuery[T, Q, R any](server *control.Server, s *supervisor[*keeper[T]], route control.Route[Q, R], pose func(query.View, Q) (query.Answer[R], error)) {
	handleSlowly(server, s, route, func(k *keeper[T], request Q) (query.Answer[R], error) {
		view := k.view()
		if shown := k.feed().Shown(); shown != nil {
			view.Shown = shown.Height()
		}
		return pose(view, request)
	})
}

// A logServer is a signer or a replica.
type logServer interface {
	// ConfirmHead has a quorum show that the server's head is the latest.
	ConfirmHead(patience time.Duration, done func(error))
	Stamps() *stampbook.Book
	Bulletins() *bulletin.Exchange
}

// ledgerRoutes serves the questions that any holder of the log can answer.
func ledgerRoutes[T logServer](server *control.Server, s *supervisor[*keeper[T]]) {
	fleetRoutes(server, s)
	gapRoute(server, s)
	eventsRoute(server, s)
	rulesRoutes(server, s)
	control.Handle(server, control.ReachRoute, reachInWords)
	handleLater(server, s, control.ConfirmRoute, func(k *keeper[T], patience time.Duration, done func(control.Confirmation, error)) {
		k.role.ConfirmHead(patience, func(err error) { done(control.Confirmation{Height: k.height()}, err) })
	})
	handle(server, s, control.ForkRoute, func(k *keeper[T], _ control.None) ([]byte, error) {
		return exportFork(k.feed().State(), k.feed().Fork())
	})
	handle(server, s, control.StampsRoute, func(k *keeper[T], from uint64) (control.Stamps, error) {
		stamps, next := k.role.Stamps().Page(from, stampsPage)
		return control.Stamps{List: stamps, Next: next}, nil
	})
	handleQuery(server, s, control.MachinesRoute, query.View.Machines)
	handleQuery(server, s, control.UnsureRoute, query.View.Unsure)
	handleQuery(server, s, control.LostAdmissionsRoute, query.View.LostAdmissions)
	handleQuery(server, s, control.ResolveRoute, query.View.Resolve)
	handleQuery(server, s, control.LookUpRoute, query.View.LookUp)
	control.Handle(server, control.LogRoute, func(ctx context.Context, request control.LogRequest) ([]control.LogEntry, error) {
		k, err := ask(ctx, s, func(k *keeper[T]) (query.View, error) { return k.view(), nil })
		if err != nil {
			return nil, err
		}
		entries, err := k.Log(request) // reads only blocks, so it need not hold up the role
		return entries, s.met(err)
	})
	control.Handle(server, control.BlocksRoute, func(ctx context.Context, after uint64) (control.Blocks, error) {
		k, err := ask(ctx, s, func(k *keeper[T]) (query.View, error) { return k.view(), nil })
		if err != nil {
			return nil, err
		}
		blocks, err := k.Ledger.Blocks(after, blocksPage)
		encoded := make([][]byte, len(blocks))
		for i := range blocks {
			encoded[i] = codec.Encode(&blocks[i])
		}
		return encoded, s.met(err)
	})
	control.Handle(server, control.SnapshotRoute, func(ctx context.Context, _ control.None) (string, error) {
		scratch, err := s.Dir.NewScratch() // first, since the role would wait for a disk that refuses this
		if err != nil {
			return "", control.Errorf(control.Failed, "the %s cannot make a snapshot: %v", s.Config.Role, err).WithHint(control.BackUpStopped)
		}
		db, err := await(ctx, s, func(k *keeper[T], done func(*kv.Disk, error)) { stored(k, done)(k.db, nil) })
		if err != nil {
			scratch.Remove()
			return "", err
		}
		if err := db.Checkpoint(scratch.Data()); err != nil {
			scratch.Remove()
			return "", s.met(err)
		}
		return scratch.Release(), nil
	})
}
