package lab

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/remote"
	"meshlock/internal/lab/scenario"
	"meshlock/internal/lab/servers"
	"meshlock/internal/lab/worker"
	"meshlock/internal/operator/control"
)

// An errand is an update that a signer submits. Each of its items is a
// submission in the record.
type errand struct {
	kind   record.UpdateKind
	due    record.Time
	signer *signer
	items  []item
	// mayFail makes a refusal final, where otherwise it is tried again.
	mayFail bool
	attempt func(s *signer) (control.Receipt, error)
}

type item struct {
	submission uint64
	identity   trust.PublicKey
}

// submit sees an errand through. If its signer is removed meanwhile, another takes over.
func (c *conductor) submit(ctx context.Context, e errand) error {
	for _, item := range e.items {
		c.record.Add(record.Submission{
			ID: item.submission, Kind: e.kind, Due: e.due, Identity: item.identity, Signer: &e.signer.index, MayFail: e.mayFail,
		})
	}
	var receipt control.Receipt
	err := c.insist(ctx, fmt.Sprintf("%s %d", e.kind, e.items[0].submission), func() (err error) {
		receipt, err = e.attempt(c.signers.standIn(e.signer))
		if e.mayFail && control.Is(err, control.Refused) {
			receipt, err = control.Receipt{Refusals: slices.Repeat([]string{err.Error()}, len(e.items))}, nil
		}
		return err
	})
	if err != nil {
		return err
	}
	at := c.clock.Now()
	c.noteSaved(receipt.Height)
	for i, item := range e.items {
		answer := record.Receipt{Submission: item.submission, At: at, Height: receipt.Height, Block: receipt.Head, Update: receipt.Update}
		if e.kind != record.Authority && i < len(receipt.Refusals) {
			answer.Refused = receipt.Refusals[i]
		}
		c.record.Add(answer)
	}
	return nil
}

// A revocation is one command that revokes, suspends or resumes some machines.
type revocation struct {
	due     record.Time
	signer  *signer
	victims []doomed
	mayFail bool
}

// revoke spends the signer's tickets, or gets approvals if those are too few.
func (c *conductor) revoke(ctx context.Context, r revocation) error {
	if err := c.actOn(ctx, record.Revoke, r); err != nil {
		return err
	}
	for _, victim := range r.victims {
		c.spoils.add(revoked, spoil{keysOf(&c.history.Machines[victim.id]), c.transferPeer(victim.machine)})
	}
	return c.tell(ctx, worker.Dismiss.Do, r.victims)
}

// actOn revokes, suspends or resumes, with approvals if the signer may not do so alone.
func (c *conductor) actOn(ctx context.Context, kind record.UpdateKind, r revocation) error {
	e := errand{kind: kind, due: r.due, signer: r.signer, mayFail: r.mayFail}
	var targets []trust.Target
	for _, victim := range r.victims {
		target := c.history.Machines[victim.id].Credential.Target()
		targets, e.items = append(targets, target), append(e.items, item{victim.submission, target.Identity})
	}
	act, draft := control.Revoke, control.Draft{Revoke: targets}
	switch kind {
	case record.Suspend:
		act, draft = control.Suspend, control.Draft{Suspend: targets}
	case record.Resume:
		act, draft = control.Resume, control.Draft{Resume: targets}
	default:
	}
	approvals := petition{conductor: c}
	e.attempt = func(s *signer) (control.Receipt, error) {
		receipt, err := ask(ctx, c, s.id(), control.RevokeForRoute, control.Motivated{Act: act, Machines: targets})
		if control.Is(err, control.NeedsApprovals) {
			return approvals.attempt(ctx, s, draft)
		}
		return receipt, err
	}
	return c.submit(ctx, e)
}

// tell gives an order about some machines to their workers.
func (c *conductor) tell(ctx context.Context, order func(context.Context, *remote.Peer, []record.MachineID) error, victims []doomed) error {
	var machines []*machine
	for _, victim := range victims {
		machines = append(machines, victim.machine)
	}
	return c.byWorker(machines, func(w *remote.Peer, ids []record.MachineID) error { return order(ctx, w, ids) })
}

// admitAbsent returns the errand of admitting, by hand, a machine that never boots.
func (c *conductor) admitAbsent(ctx context.Context, due record.Time, s *signer, name string) errand {
	purpose := fmt.Sprint("absent-", c.nextID())
	return c.admitByHand(ctx, due, s, c.inventKeys(purpose, cmp.Or(name, purpose), c.layout.Gone))
}

func (c *conductor) admitByHand(ctx context.Context, due record.Time, s *signer, keys worker.Keys) errand {
	application := trust.Application{Subject: keys.Credential.Subject, Claim: keys.Credential.Claim}
	return errand{
		kind: record.Join, due: due, signer: s, items: []item{{c.nextID(), application.Identity}},
		attempt: func(s *signer) (control.Receipt, error) {
			return ask(ctx, c, s.id(), control.AdmitRoute, []trust.Application{application})
		},
	}
}

// submitMarker starts the update by which recovery is timed. A signer submits
// it, so that it waits for no machine to recover first.
func (c *conductor) submitMarker(ctx context.Context, due record.Time) (submission uint64) {
	running := c.signers.running()
	marker := c.admitAbsent(ctx, due, running[len(running)-1], "")
	c.launch(ctx, func() error { return c.submit(ctx, marker) })
	return marker.items[0].submission
}

// doomBatches picks an event's machines, in as few updates as the size limit allows.
func (c *conductor) doomBatches(o occasion) ([][]doomed, error) {
	// Thousands of transfers at the usual pace would be a load of their own.
	interval := max(transferInterval, time.Duration(o.Count)*time.Second/5000)
	victims := make([]doomed, o.Count)
	for i := range victims {
		var err error
		if victims[i], err = c.doom(o.At.Duration(), interval); err != nil {
			return nil, err
		}
	}
	return slices.Collect(slices.Chunk(victims, trust.MaxItems)), nil
}

// inTurn gives a batch to the signer whose turn its first machine makes it.
func (c *conductor) inTurn(due record.Time, batch []doomed) revocation {
	return revocation{due: due, signer: c.signers.inTurn(int(batch[0].id)), victims: batch}
}

func (c *conductor) planMassRevocation(o occasion) error {
	batches, err := c.doomBatches(o)
	c.planOnce(o, func(ctx context.Context, fault *record.Fault) error {
		return each(batches, func(batch []doomed) error { return c.revoke(ctx, c.inTurn(fault.Start, batch)) })
	})
	return err
}

// planConcurrentSigners has signers submit admissions and revocations at one
// instant. Each pair of them has two conflicts: their first updates revoke the
// same machine, and their second admit two machines under one name.
func (c *conductor) planConcurrentSigners(o occasion) error {
	var updates []func(ctx context.Context, due record.Time) error
	var contested doomed
	for turn := range o.Signers {
		for n := range o.UpdatesEach {
			conflict := n < 2 && turn^1 < o.Signers
			if n%2 == 1 {
				name := ""
				if conflict {
					name = fmt.Sprintf("contested-%d-%d", o.index, turn/2)
				}
				updates = append(updates, func(ctx context.Context, due record.Time) error {
					e := c.admitAbsent(ctx, due, c.signers.inTurn(turn), name)
					e.mayFail = conflict
					return c.submit(ctx, e)
				})
				continue
			}
			victim := doomed{contested.machine, c.nextID()}
			if !conflict || turn%2 == 0 {
				var err error
				if victim, err = c.doom(o.At.Duration(), transferInterval); err != nil {
					return err
				}
			}
			if conflict {
				contested = victim
			}
			updates = append(updates, func(ctx context.Context, due record.Time) error {
				return c.revoke(ctx, revocation{due, c.signers.inTurn(turn), []doomed{victim}, conflict})
			})
		}
	}
	c.planOnce(o, func(ctx context.Context, fault *record.Fault) error {
		return each(updates, func(update func(context.Context, record.Time) error) error { return update(ctx, fault.Start) })
	})
	return nil
}

// planDisable presents a secret at a signer. A wrong one must be turned down
// there, so it is also pressed on replicas and on machines, who must not take
// a signer's word for it.
func (c *conductor) planDisable(o occasion) {
	c.planOnce(o, func(ctx context.Context, _ *record.Fault) error {
		if o.Secret == scenario.ValidSecret {
			return c.insist(ctx, "disabling the lock", func() error {
				_, err := ask(ctx, c, c.signers.running()[0].id(), control.DisableRoute, c.history.Secret)
				return err
			})
		}
		wrong := trust.Secret(c.inventSecret(fmt.Sprint("wrong secret ", o.index)))
		_ = each(append(c.replicaIDs(), c.signerIDs()...), func(id servers.ID) error {
			_, err := ask(ctx, c, id, control.DisableRoute, wrong)
			return err // the record shows whether any lock went off
		})
		const pressed = 100
		return c.byWorker(c.fleet.sample(o.random, min(pressed, c.fleet.drawable)), func(w *remote.Peer, ids []record.MachineID) error {
			return worker.Disable.Do(ctx, w, worker.Disabling{Machines: ids, Secret: wrong})
		})
	})
}
