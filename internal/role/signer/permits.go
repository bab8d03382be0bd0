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

// A permit is judged by the signer's own head, since a revocation waits for nothing. Signers that share a permit could each spend
// its whole day like that. So each acts at once only within an equal share of what the log has left, and logs a trust.Charge afterwards.
// Beyond that share, the charge is sealed first. A charge that is lost costs nothing, since the next counts every hold of the day again.

const (
	// permitDay is the span of a permit's daily limits.
	permitDay = 24 * time.Hour
	// chargePatience bounds the wait for a quorum, after which the request signs nothing.
	chargePatience = 3 * time.Second
)

// ErrUncharged refuses the request of a shared permit while no quorum answers.
var ErrUncharged = errors.New("this signer has used its share of the permit's daily limit, and can use more only with a quorum")

func failing[T any](done func(T, error)) func(error) {
	return func(err error) { done(*new(T), err) }
}

// ifPermitted calls one of fail and proceed. It does so before it returns, unless the request is beyond its share of a permit.
func (s *Signer) ifPermitted(act proposal.Act, targets []trust.Target, why Motive, fail func(error), proceed func()) {
	switch due, err := s.checkMotive(act, targets, why); {
	case err != nil:
		fail(err)
	case due.beyondShare:
		s.chargeFirst(act, targets, why, fail, proceed)
	default:
		if proceed(); due.Charge != nil {
			admitter{s}.Submit(trust.NewRecord(due.Charge), func(ledger.Receipt, error) {})
		}
	}
}

// A dueCharge has the machines that the log has yet to count against a shared permit. Its Charge is nil if there are none.
type dueCharge struct {
	*trust.Charge
	beyondShare bool
}

func (s *Signer) chargeFirst(act proposal.Act, targets []trust.Target, why Motive, fail func(error), proceed func()) {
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
		var due dueCharge
		if s.env.Uptime() >= deadline || errors.Is(err, ErrBehind) { // also after a pause, in which its caller may have gone
			err = ErrUncharged
		} else if err == nil {
			due, err = s.checkMotive(act, targets, why)
		}
		if err != nil || due.Charge == nil {
			end(err)
			return
		}
		admitter{s}.Submit(trust.NewRecord(due.Charge), func(receipt ledger.Receipt, err error) {
			if err == nil && receipt.Outcomes[0].Refusal == trust.ErrHoardFull {
				err = trust.ErrHoardFull
			}
			judge(err) // the new head shows the charge, or why it was refused
		})
	}
	s.ConfirmHead(chargePatience, judge)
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
func (s *Signer) checkMotive(act proposal.Act, targets []trust.Target, why Motive) (none dueCharge, _ error) {
	if targets = view.Retargeted(targets, s.view.Latest); act != proposal.Reinstate {
		targets = s.view.Present(targets)
	}
	permit, err := s.checkScope(act, targets, why)
	if err != nil || permit == nil {
		return none, err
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
			return none, err
		}
		return none, spent
	}
	due, within, err := s.chargeFor(asked, uint64(permit.RevocationsPerDay), now.Truncate(permitDay))
	if err != nil || within {
		return due, err
	}
	return none, spent
}

// chargeFor counts a shared permit's request, and reports whether that is within the limit.
func (s *Signer) chargeFor(asked motive.Asked, limit uint64, day time.Time) (due dueCharge, within bool, _ error) {
	all, err := s.counter.Charge(asked, day)
	if err != nil {
		return due, false, err
	}
	sealed, err := s.counter.Charge(motive.Asked{Permit: asked.Permit, Signers: asked.Signers}, day)
	registry := &s.ledger.Directory().Registry
	total, logged := registry.ChargedWith(all), registry.ChargedWith(sealed)
	if err != nil || total > limit {
		return due, false, err
	}
	sharers := slices.DeleteFunc(slices.Clone(asked.Signers), func(id trust.SignerID) bool { return s.state().Authority().Active(id) == nil })
	if uncharged := registry.Uncharged(all); len(uncharged) > 0 {
		all.Machines = uncharged[:min(len(uncharged), trust.MaxItems)]
		due = dueCharge{all, (total-logged)*uint64(len(sharers)) > limit-logged}
	}
	return due, true, nil
}
