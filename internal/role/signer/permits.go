package signer

import (
	"math"
	"slices"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/role/signer/motive"
	"meshlock/internal/role/signer/revoke"
	"meshlock/internal/role/signer/view"
)

// A permit is judged by the signer's own head, since a revocation waits for nothing.

func failing[T any](done func(T, error)) func(error) {
	return func(err error) { done(*new(T), err) }
}

// ifPermitted calls one of fail and proceed. It does so before it returns, unless the request is beyond its share of a permit.
func (s *Signer) ifPermitted(act proposal.Act, targets []trust.Target, why Motive, fail func(error), proceed func()) {
	switch step, err := s.checkMotive(act, targets, why); {
	case err != nil:
		fail(err)
	case step.wait:
		s.shares.await(func() (chargeStep, error) { return s.checkMotive(act, targets, why) }, ErrUncharged, fail, proceed)
	default:
		proceed()
	}
}

// checkScope holds a permit's request to its scopes and its depots. It returns nil if no permit asks.
func (s *Signer) checkScope(act proposal.Act, targets []trust.Target, why Motive) (*admit.PermitInfo, error) {
	if err := why.Check(); err != nil || why.Permit == (trust.PublicKey{}) {
		return nil, err
	}
	permit, err := s.book.Permit(why.Permit)
	if err != nil {
		return nil, err
	}
	machines, err := s.ledger.Machines(targets)
	if s.view.Fatal(err) != nil {
		return nil, err
	}
	return &permit, permit.May(act, machines)
}

// checkMotive holds it to its daily count too, by the signer's own head.
func (s *Signer) checkMotive(act proposal.Act, targets []trust.Target, why Motive) (none chargeStep, _ error) {
	if targets = view.Retargeted(targets, s.view.Latest); act != proposal.Reinstate {
		targets = s.view.Present(targets)
	}
	permit, err := s.checkScope(act, targets, why)
	if err != nil || permit == nil {
		return none, err
	}
	request := motive.Asked{Unsealed: targets}
	if act == proposal.Suspend {
		request.Suspending = s.revoker.Fresh(revoke.Request{Machines: targets, Suspend: true})
	}
	var step chargeStep
	var within bool
	if len(permit.Acceptors) == 0 {
		within, err = s.counter.Within(s.askedAt(permit.Key, permit.Signers()).With(request), int(min(permit.RevocationsPerDay, math.MaxInt32)), s.shares.today())
	} else {
		step, within, err = s.shares.judge(permit, request)
	}
	if err != nil || within {
		return step, err
	}
	return none, admit.NotPermitted("the permit may %v %d machines a day, and this would be more", act, permit.RevocationsPerDay)
}

// askedAt returns what a permit has open at some signers, this one among them.
func (s *Signer) askedAt(permit trust.PublicKey, signers []trust.SignerID) motive.Asked {
	open, suspending := s.revoker.AskedBy(permit)
	return motive.Asked{Permit: permit, Signers: signers, Unsealed: slices.Concat(open, s.approver.AskedBy(permit, signers)), Suspending: suspending}
}
