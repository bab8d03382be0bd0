package service

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/role/signer"
)

// This file has a signer act on a run's machines: alone if it may, and otherwise by proposals.

// slowSeal is how long a denial may take to be sealed before the operator is told what happens meanwhile.
const slowSeal = 4 * time.Second

func (r *run) carryOut(ctx context.Context) (err error) {
	if r.Act != control.Reinstate {
		err = r.actAlone(ctx)
	}
	if r.Act == control.Reinstate || control.Is(err, control.NeedsApprovals) {
		err = r.actTogether(ctx)
	}
	if err == nil {
		err = r.setAsideOvertaken(ctx)
	}
	if err != nil || r.result.Receipt == nil || r.Act != control.Revoke {
		return err
	}
	for i := range r.result.Machines {
		m := &r.result.Machines[i]
		m.State, m.Reason, m.Chain = control.StateRevoked, fmt.Sprintf("it was revoked by height %d", r.result.Receipt.Height), nil
		m.Suspended, m.Suspending = nil, false
	}
	return nil
}

func (r *run) actAlone(ctx context.Context) error {
	s, targets := r.service, control.Targets(r.result.Machines)
	var noted sync.Once
	slow := time.AfterFunc(slowSeal, func() {
		if r.Act.Blocks() {
			noted.Do(func() { s.noteUnsealed(ctx) })
		}
	})
	receipt, err := s.signAlone(ctx, control.Motivated{Act: r.Act, Machines: targets, Motive: r.Motive})
	slow.Stop()
	noted.Do(func() {}) // waits for a note that is under way
	r.take(receipt, targets)
	if control.Is(err, control.Forbidden) { // the signer judges a permit before it signs anything
		return control.AsError(err).WithEffect(control.EffectNone)
	}
	if !control.Is(err, control.Unavailable) || !r.Act.Blocks() {
		return err
	}
	switch r.leastEffect(ctx) {
	case control.EffectSpreading:
		return s.unsealed(ctx, "the "+r.Act.Noun()+" is spreading as a denial, but is not sealed yet")
	case control.EffectSealed:
		return unsaved("the " + r.Act.Noun())
	default:
		return err
	}
}

// signAlone asks again, within the timeout, for as long as what the signer signs turns out to be out of date.
func (s Service) signAlone(ctx context.Context, request control.Motivated) (receipt control.Receipt, err error) {
	for giveUp := time.Now().Add(s.Timeout); ; {
		if request.Act == control.Revoke && request.Motive == (control.Motive{}) { // every release has this route
			receipt, err = call(ctx, s, control.RevokeRoute, request.Machines)
		} else {
			receipt, err = call(ctx, s, control.RevokeForRoute, request)
		}
		if err == nil || !strings.HasPrefix(err.Error(), signer.ErrSignAgain.Error()) || time.Now().After(giveUp) {
			return receipt, err
		}
	}
}

// leastEffect returns how far a revocation or suspension has come for the last of its machines. That is EffectNone if the node does not say.
func (r *run) leastEffect(ctx context.Context) control.Effect {
	var texts []string
	for _, m := range r.result.Machines { // one that is known only by its roster entry is found by its address
		texts = append(texts, m.Identity.String(), m.MeshIP.String())
	}
	found, err := call(ctx, r.service, control.LookUpRoute, control.LookUp{Texts: texts})
	if err != nil {
		return control.EffectNone
	}
	least := control.EffectSealed
	for pair := range slices.Chunk(found, 2) {
		switch now := cmp.Or(pair[0].Machine, pair[1].Machine); {
		case now == nil || !isUnderWay(r.Act, now):
			return control.EffectNone
		case isBlocked(*now):
			least = control.EffectSpreading
		}
	}
	return least
}

// actTogether proposes the machines in batches. The same machines give the
// same proposals, so a second run adds to the approvals of the first.
func (r *run) actTogether(ctx context.Context) error {
	s, targets := r.service, control.Targets(r.result.Machines)
	slices.SortFunc(targets, func(x, y trust.Target) int { return cmp.Compare(x.Slot, y.Slot) })
	defer s.tell(control.Progress{})
	// All are approved before any is waited for, or an outage would keep the later ones from going out as denials.
	batches, reviews, done := slices.Collect(slices.Chunk(targets, trust.MaxItems)), []control.Review{}, 0
	for _, batch := range batches {
		review, err := callPast(ctx, s, control.AwaitsCloneAlarms, control.ProposeRoute, r.Act.Draft(batch, r.Motive))
		if err != nil {
			return fmt.Errorf("after %d of %d machines: %w", done, len(targets), err)
		}
		reviews, done = append(reviews, review), done+len(batch)
		s.tell(control.Progress{Task: "proposing", Done: done, Total: len(targets)})
	}
	for i, review := range reviews {
		proposed, answer, err := s.settle(ctx, review)
		if err != nil && len(reviews) > 1 {
			return fmt.Errorf("this signer has approved all %d proposals, and %w", len(reviews), err)
		} else if err != nil {
			return err
		}
		proposed.Does = nil // the result already lists the machines
		r.result.Proposals = append(r.result.Proposals, proposed)
		r.take(answer, batches[i])
	}
	if r.pending() {
		r.result.Receipt, r.result.OtherSigners = nil, r.othersThatMay(ctx)
	}
	return nil
}

// othersThatMay names the other signers that could do it alone. It only informs, so a failure names none.
func (r *run) othersThatMay(ctx context.Context) (names []string) {
	machines := r.result.Machines
	if !r.Act.Blocks() {
		resumer := func(m control.Machine) string { return cmp.Or(m.Suspended, new(control.Suspension)).Resumer }
		if resumer(machines[0]) == "" || resumer(machines[0]) == control.AnySigner || slices.ContainsFunc(machines, func(m control.Machine) bool { return resumer(m) != resumer(machines[0]) }) {
			return nil
		}
		return []string{resumer(machines[0])}
	}
	status, err := r.service.RunningStatus(ctx)
	if err != nil || status.Signer == nil {
		return nil
	}
	for _, relay := range status.Authority.Relays {
		if slices.ContainsFunc(machines, func(m control.Machine) bool { return relay.Is(&m) }) {
			return nil // no signer may block a relay alone
		}
	}
	for _, other := range status.Authority.Signers {
		if other.State == control.SignerCurrent && other.Name != status.Signer.Name && other.Budget >= len(machines) {
			names = append(names, other.Name)
		}
	}
	return names
}

// take records the signer's answer for some of the machines.
func (r *run) take(answer control.Receipt, targets []trust.Target) {
	r.result.Receipt = cmp.Or(answer.Sealed(), r.result.Receipt)
	for _, i := range answer.Refused() {
		r.overtaken = append(r.overtaken, targets[i].Identity.String())
	}
}

// setAsideOvertaken says of each machine that went in another way how it went.
func (r *run) setAsideOvertaken(ctx context.Context) error {
	if len(r.overtaken) == 0 {
		return nil
	}
	found, err := call(ctx, r.service, control.ResolveRoute, r.overtaken)
	gone := map[trust.PublicKey]bool{}
	for _, each := range found {
		if m := each.Machine; m != nil {
			r.result.AlreadyGone, gone[m.Identity] = append(r.result.AlreadyGone, *m), true
		}
	}
	for _, m := range r.result.Machines {
		if !gone[m.Identity] && slices.Contains(r.overtaken, m.Identity.String()) { // the log has no record by that key
			m.State, m.Reason = control.StateRevoked, "it was revoked, or left, meanwhile"
			r.result.AlreadyGone, gone[m.Identity] = append(r.result.AlreadyGone, m), true
		}
	}
	r.result.Machines = slices.DeleteFunc(r.result.Machines, func(m control.Machine) bool { return gone[m.Identity] })
	return err
}
