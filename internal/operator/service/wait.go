package service

import (
	"context"
	"slices"
	"time"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/selection"
)

// This file has a revocation wait for the machines, whether or not it can be sealed.

// sealGrace is the least time that a seal gets, which covers the election of a leader.
const sealGrace = 1500 * time.Millisecond

// watchUnsealed runs beside the wait for a seal. Once the signer says that it cannot seal, this asks the machines whether they hold
// the denials. If they do and there is still no prospect of a seal, it calls giveUp. It returns nil if it learnt nothing.
func (s Service) watchUnsealed(ctx context.Context, chosen *selection.Selection, giveUp func()) *control.Enforcement {
	began := time.Now()
	s.Tell = nil
	if !s.awaitStall(ctx, sealGrace/8) {
		return nil
	}
	blocked, err := s.Find(ctx, chosen)
	if err != nil {
		return nil
	}
	enforcement, err := s.AwaitRefusal(ctx, blocked)
	if err == nil && enforcement.Complete && s.awaitStall(ctx, sealGrace-time.Since(began)) {
		giveUp()
	}
	return enforcement
}

// awaitStall waits for some time, and then until the signer cannot seal and its denials have reached another node. It returns false if ctx ends first.
func (s Service) awaitStall(ctx context.Context, first time.Duration) bool {
	for pause := first; ; pause = sealGrace / 8 {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(pause):
		}
		status, err := call(ctx, s, control.StatusRoute, control.None{})
		if err == nil && (!status.Ready || status.Unsealable != "") && s.shared(ctx) {
			return true
		}
	}
}

// revokeAndWatch is revokeFor, which under Order.Wait ends early if the machines enforce what cannot be sealed.
func (r *revocation) revokeAndWatch(ctx context.Context, request control.Motivated) (control.Receipt, error) {
	if !r.order.Wait {
		return r.service.revokeFor(ctx, request)
	}
	sealing, stop := context.WithCancel(ctx)
	watched := make(chan *control.Enforcement, 1)
	go func() { watched <- r.service.watchUnsealed(sealing, byIdentity(r.Machines), stop) }()
	receipt, err := r.service.revokeFor(sealing, request)
	gaveUp := err != nil && sealing.Err() != nil
	stop()
	if enforcement := <-watched; gaveUp && enforcement != nil {
		r.Enforcement, err = enforcement, control.Errorf(control.Unavailable, "the signer cannot have the revocation sealed now")
	}
	return receipt, err
}

// awaitFleet adds the Enforcement to the result of an order that waits, if the revocation is in force. It returns the revocation's own failure first.
func (r *revocation) awaitFleet(ctx context.Context, failure error) (err error) {
	s := r.service
	switch {
	case !r.order.Wait || failure != nil && !isInForce(failure) || failure == nil && r.Receipt == nil && len(r.Machines) > 0:
		r.Enforcement = nil
		return failure
	case failure == nil:
		r.Enforcement, err = s.AwaitRefusal(ctx, r.Machines)
		return err
	}
	r.Machines, err = s.Find(ctx, r.order.Machines)
	if err == nil && r.Enforcement == nil {
		r.Enforcement, err = s.AwaitRefusal(ctx, r.Machines)
	}
	if err != nil {
		s.note("The machines could not be asked whether they enforce it: %v.", err)
	}
	return failure
}

func byIdentity(machines []control.Machine) *selection.Selection {
	identities := make([]string, len(machines))
	for i := range machines {
		identities[i] = machines[i].Identity.String()
	}
	return selection.Of(identities...)
}

// isInForce reports whether machines enforce a revocation that has failed.
func isInForce(err error) bool {
	return slices.Contains([]control.Effect{control.EffectSpreading, control.EffectSealed}, control.AsError(err).Effect)
}
