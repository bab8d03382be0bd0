package daemon

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/edge/host"
	"meshlock/internal/edge/kv"
	"meshlock/internal/edge/sockets"
	"meshlock/internal/migrate"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
	"meshlock/internal/operator/service"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer"
	"meshlock/internal/role/signer/startup"
)

type signerRole = *keeper[*signer.Signer]

// RunSigner runs a signer until ctx ends.
func RunSigner(ctx context.Context, o Options, keys home.SignerKeys) error {
	oldPermits, err := migrate.ReadPermits(o.Dir.Permits())
	if err != nil {
		return err
	}
	var opened atomic.Pointer[opening]
	s := &supervisor[signerRole]{Options: o, height: signerRole.height, report: func(k signerRole, status *control.Status) {
		reportSigner(k, status)
		opened.Load().report(status)
	}}
	past := &memory{Options: &o}
	var last *signer.Signer
	dials := min(startup.MostDials, host.RoomForDials()) // for asking machines, which must leave its other dials a turn
	s.start = s.mending(func() (*life[signerRole], error) {
		disk := &opening{last: s.failure}
		lostWrites, recalled := o.lostWrites(), past.recall()
		l, err := keep(&o, host.Config{Key: keys.Sealing, Source: o.Config.Source, Server: true, Network: sockets.WithProxy(sockets.OS{}), Limits: host.Limits{Dials: dials + dials/4}}, disk.open, func(h *host.Host, db *kv.Disk, genesis trust.Checkpoint) (signerRole, error) {
			opened.Store(disk)
			r, err := signer.Start(h, signer.Config{
				Signing: keys.Signing, Sealing: keys.Sealing, DB: past.withLastVote(disk.store(h, db)), Genesis: genesis,
				Past: recalled, Farewell: takeFarewell(o.Dir), Remember: past.remember, Coordinators: o.coordinators(), Dials: dials, LostWrites: lostWrites, OldPermits: oldPermits, Release: release(),
			})
			if err != nil {
				return nil, err
			}
			r.Inherit(last)
			last = r
			view := func() query.View {
				v := query.NewView(r.Ledger(), r.Feed().Blocklist())
				v.Sought = r.Sought()
				v.Proposer, v.Furthest = r.Proposer, r.Feed().Furthest()
				v.OldTokens = r.Book().OldTokens()
				return v
			}
			return &keeper[*signer.Signer]{r, db, view, r.Feed, r.Storage, h, keys.Sealing.Public()}, nil
		})
		if err == nil {
			release := past.keepUntil(l.release)
			l.release = func() {
				leaveFarewell(o.Dir, l.role.role.Farewell())
				release()
			}
		}
		return l, err
	})
	desk, stop, err := openPermitDesk(s, keys.Sealing)
	if err != nil {
		return err
	}
	defer stop()
	served, closeAPI, err := openAPI(s, keys.Sealing)
	if err != nil {
		return err
	}
	defer closeAPI()
	desk.api = served
	return s.serve(ctx, func(server *control.Server) {
		service.Serve(server)
		desk.routes(server)
		ledgerRoutes(server, s)
		proposalRoutes(server, s)
		tokenRoutes(server, s)
		sightingRoutes(server, s)
		handleLater(server, s, control.RevouchRoute, func(k signerRole, targets []trust.Target, done func(control.Receipt, error)) {
			k.role.Revouch(targets, receipting(k, done))
		})
		revokeRoutes(server, s)
		amendRoutes(server, s)
		handleLater(server, s, control.SavedRoute, func(k signerRole, _ control.None, done func(control.None, error)) {
			k.role.AwaitSaved(k.role.Ledger().State().Height(), func(err error) { done(control.None{}, err) })
		})
		handleStored(server, s, control.DisableRoute, func(k signerRole, secret trust.Secret) (control.None, error) {
			return control.None{}, k.role.Disable(secret)
		})
	})
}

func reportSigner(k signerRole, status *control.Status) {
	own := k.role.Status()
	k.report(status)
	reportOverride(status, own.Override)
	reportReleases(status, own.Releases)
	status.LockOff, status.Denials, status.Stale, status.ClockSkew = own.LockOff, own.Denials, own.Stale, own.ClockSkew
	for i, s := range status.Authority.Signers {
		if k.role.Denials().Frozen(s.ID) { // it is released
			status.Authority.Signers[i].Budget = 0
		}
	}
	status.Signer = &control.SignerStatus{Name: own.Name, Trusted: own.Current, Budget: own.Budget, Replicas: own.Replicas,
		Waiting: own.Unsealed, Proposals: own.Proposals, Listening: own.Listening, Leaderless: own.Leaderless, Unswitched: own.Unswitched}
	status.Signer.Signers, status.Signer.Votes = tallySigners(status, own.Heard, own.Starting, own.Unable)
	unreached := fmt.Sprintf("none of the %d replicas can be reached", own.Coordinators)
	switch {
	case own.Replicas == 0 && len(own.Override) > 0 && (own.Current || own.Name == ""):
		status.Problem = unreached + "; it was told to use those, so if they have been replaced, run it without --coordinator"
	case own.Replicas == 0 && !own.Ready && (own.Current || own.Name == ""):
		status.Problem = unreached + "; if all that it knows of have been replaced, run it with --coordinator"
	case own.Name == "":
		status.Problem = "the log does not name this signer's key yet"
	case !own.Current:
		status.Problem = "this signer has been removed"
	case own.Replicas == 0:
		status.Problem = unreached
	case !own.Ready:
		status.Problem = own.Waiting
	default:
		status.Ready, status.Problem, status.Unsealable = true, own.Problem, own.Unsealable
		status.Alarms = slices.Concat(status.Alarms, own.Alarms)
	}
	if own.Stopped {
		status.Alarms = append(status.Alarms, "stopped: "+signer.ErrStopped.Error())
	}
}

// tallySigners names the signers that are up, and adds up the votes that can be had. It puts those that cannot vote in the status.
func tallySigners(status *control.Status, voters, starting, unable []trust.SignerID) (up []string, votes int) {
	up = []string{}
	for _, s := range status.Authority.Signers {
		switch {
		case s.State != control.SignerCurrent:
		case slices.Contains(voters, s.ID):
			up, votes = append(up, s.Name), votes+int(s.Votes)
		case slices.Contains(starting, s.ID):
			up, status.Starting = append(up, s.Name), append(status.Starting, s.Name)
		case slices.Contains(unable, s.ID):
			status.Unable = append(status.Unable, s.Name)
		}
	}
	return up, votes
}

// receipting passes on the result of a change, once a majority of replicas has stored it.
func receipting(k signerRole, done func(control.Receipt, error)) func(ledger.Receipt, error) {
	return func(r ledger.Receipt, err error) {
		if err != nil {
			done(control.Receipt{}, err)
			return
		}
		receipt := control.Receipt{Update: r.Update, Height: r.Head.Height, Head: r.Head.Hash}
		for i, outcome := range r.Outcomes {
			if outcome.Refusal == trust.ErrNoSuchMachine {
				receipt.Refuse(i, len(r.Outcomes), outcome.Refusal)
			}
		}
		k.role.AwaitSaved(receipt.Height, func(err error) { done(receipt, err) })
	}
}
