package signer

import (
	"errors"
	"math"
	"slices"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/role/signer/motive"
	"meshlock/internal/role/signer/revoke"
	"meshlock/internal/role/signer/view"
)

// A permit that acts only at its issuer is judged by that signer's own head, since a revocation waits for nothing.
// Signers that share a permit cannot keep to one limit like that. So each has the log take a trust.Charge first.

const (
	// permitDay is the span of a permit's daily limits.
	permitDay = 24 * time.Hour
	// chargePatience bounds the wait for a quorum, after which the request signs nothing.
	chargePatience = 3 * time.Second
)

// ErrUncharged refuses the request of a shared permit while no quorum answers.
var ErrUncharged = errors.New("several signers share the permit's daily limit, so it acts only with a quorum")

func failing[T any](done func(T, error)) func(error) {
	return func(err error) { done(*new(T), err) }
}

// ifPermitted calls one of fail and proceed. It does so before it returns, unless the motive has a shared permit.
func (s *Signer) ifPermitted(act proposal.Act, targets []trust.Target, why Motive, fail func(error), proceed func()) {
	charge, err := s.checkMotive(act, targets, why)
	if err != nil {
		fail(err)
		return
	} else if charge == nil {
		proceed()
		return
	}
	deadline, open := s.env.Uptime()+chargePatience, true
	end := func(err error) {
		switch {
		case !open:
		case err != nil:
			fail(err)
		default:
			proceed()
		}
		open = false
	}
	s.env.After(chargePatience, func() { end(ErrUncharged) })
	var judge func(error)
	judge = func(err error) {
		if s.env.Uptime() >= deadline || errors.Is(err, ErrBehind) { // also after a pause, in which its caller may have gone
			err = ErrUncharged
		} else if err == nil {
			charge, err = s.checkMotive(act, targets, why)
		}
		if err != nil || charge == nil || len(charge.Machines) == 0 {
			end(err)
			return
		}
		charge.Machines = charge.Machines[:min(len(charge.Machines), trust.MaxItems)]
		admitter{s}.Submit(trust.NewRecord(charge), func(receipt ledger.Receipt, err error) {
			if err == nil && receipt.Outcomes[0].Refusal == trust.ErrHoardFull {
				err = trust.ErrHoardFull
			}
			judge(err) // the new head shows the charge, or why it was refused
		})
	}
	s.ConfirmHead(chargePatience, judge)
}

// checkMotive holds a permit's request to its scopes, its depots and its daily count, by the signer's own head.
// For a shared permit it returns a charge, which has the machines that the log has yet to count.
func (s *Signer) checkMotive(act proposal.Act, targets []trust.Target, why Motive) (*trust.Charge, error) {
	if err := why.Check(); err != nil || why.Permit == (trust.PublicKey{}) {
		return nil, err
	}
	permit, err := s.book.Permit(why.Permit)
	if err != nil {
		return nil, err
	}
	if targets = view.Retargeted(targets, s.view.Latest); act != proposal.Reinstate {
		targets = s.view.Present(targets)
	}
	machines, err := s.ledger.Machines(targets)
	if s.view.Fatal(err) != nil {
		return nil, err
	}
	if err := permit.May(act, machines); err != nil {
		return nil, err
	}
	now, _ := s.clock.Now()
	open, suspending := s.revoker.AskedBy(why.Permit)
	if act == proposal.Suspend {
		suspending = append(suspending, s.revoker.Fresh(revoke.Request{Machines: targets, Suspend: true})...)
	}
	signers := append([]trust.SignerID{permit.Issuer}, permit.Acceptors...)
	asked := motive.Asked{Permit: why.Permit, Signers: signers, Unsealed: slices.Concat(targets, open, s.approver.AskedBy(why.Permit, signers)), Suspending: suspending}
	spent := admit.NotPermitted("the permit may %v %d machines a day, and this would be more", act, permit.RevocationsPerDay)
	if len(permit.Acceptors) == 0 {
		if within, err := s.counter.Within(asked, int(min(permit.RevocationsPerDay, math.MaxInt32)), now.Truncate(permitDay)); err != nil || within {
			return nil, err
		}
		return nil, spent
	}
	charge, err := s.counter.Charge(asked, now.Truncate(permitDay))
	if err != nil {
		return nil, err
	}
	registry := &s.ledger.Directory().Registry
	if charge.Machines = registry.Uncharged(charge); !registry.Affords(charge) {
		return nil, spent
	}
	return charge, nil
}
