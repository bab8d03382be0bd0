package signer

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/role/signer/motive"
)

// Signers that share a permit keep to its one daily limit by two rules:
//
//  1. A signer acts only on machines that the log has charged, or within its share (see motive.Shares).
//  2. It acts only if all that it knows of, and all that the others' shares may hide, fit in the limit.
//
// So whichever signer acts at the highest head has counted every other act of the day.

const (
	// chargePatience bounds the wait for a quorum and for the other signers, after which the request signs nothing.
	chargePatience = 3 * time.Second
	chargePoll     = 20 * time.Millisecond
	// roomKept is how long room stays asked for after a request, so that a retry finds the answers of distant signers.
	roomKept = 2 * chargePatience
)

// ErrUncharged refuses a request that is beyond a signer's share of a permit, while it can get no more.
var ErrUncharged = errors.New("that is beyond this signer's share of the permit's daily limit; more takes a quorum, and the answer of the other signers that share the permit")

// ErrUnshared reports an acceptance that is sealed, and of no use yet.
var ErrUnshared = errors.New("the acceptance is in the log, but the permit's issuer has not answered, and may be using the whole daily limit")

// A chargeStep says whether a request must wait, and what the log must take first, if anything.
type chargeStep struct {
	wait   bool
	charge *trust.Charge
}

// A sharer is the signer's part in the permits that it shares.
type sharer struct {
	s    *Signer
	book motive.ShareBook
	// changed are the permits for which it may owe a charge.
	changed []trust.PublicKey
	// needed is the uptime until which a request needs the room that the signer has asked for, by permit.
	needed map[trust.PublicKey]time.Duration
}

func (h *sharer) today() time.Time {
	now, _ := h.s.clock.Now()
	return now.Truncate(motive.Day)
}

func (h *sharer) registry() *trust.Registry { return &h.s.ledger.Directory().Registry }

func (h *sharer) follow() {
	h.changed = append(h.changed, h.book.Follow(h.s.ledger.Records(), h.registry())...)
}

func (h *sharer) shares(permit trust.PublicKey) *motive.Shares {
	h.follow()
	return h.book.On(permit, h.today())
}

// charging reports whether an unsealed charge may be about to shrink the signer's share.
func (h *sharer) charging(permit trust.PublicKey) bool {
	return slices.ContainsFunc(h.s.outbox.Unsealed(trust.SequenceControl), func(u *trust.Update) bool {
		charge, is := u.Record.(*trust.Charge)
		return is && charge.Permit == permit
	})
}

// judge counts a request, and reports whether that is within the limit.
func (h *sharer) judge(permit *admit.PermitInfo, request motive.Asked) (step chargeStep, within bool, failure error) {
	count := func(asked motive.Asked) (*trust.Charge, uint64) {
		charge, err := h.s.counter.Charge(asked, h.today())
		failure = errors.Join(failure, err)
		return charge, h.registry().ChargedWith(charge)
	}
	own, _ := h.s.view.Number()
	shares, authority, limit := h.shares(permit.Key), h.s.state().Authority(), uint64(permit.RevocationsPerDay)
	known := h.s.askedAt(permit.Key, permit.Signers())
	_, charged := count(motive.Asked{Permit: permit.Key})
	_, used := count(h.s.askedAt(permit.Key, []trust.SignerID{own}).With(request))
	before, totalBefore := count(known)
	after, total := count(known.With(request))
	hidden := uint64(0)
	for _, id := range permit.Signers() {
		if _, seen := count(motive.Asked{Permit: permit.Key, Signers: []trust.SignerID{id}}); id != own {
			hidden += max(shares.Of(id, authority), seen-charged) - (seen - charged)
		}
	}
	switch wanted := total - totalBefore; {
	case slices.Equal(before.Machines, after.Machines): // a repeat
	case total > limit:
		return step, false, failure
	case total+hidden > limit && wanted <= shares.Wanted(own), total > charged && h.charging(permit.Key):
		step.wait = true
	case total+hidden > limit:
		step = chargeStep{true, h.uncharged(before, wanted)}
	case used-charged > shares.Of(own, authority):
		step = chargeStep{true, h.uncharged(after, 0)}
	}
	if total+hidden > limit && step.wait {
		h.needed[permit.Key] = h.s.env.Uptime() + roomKept
	}
	return step, true, failure
}

// uncharged leaves out of a charge what the log has, and asks for room.
func (h *sharer) uncharged(all *trust.Charge, wanted uint64) *trust.Charge {
	machines := append(h.registry().Uncharged(all), make([]trust.Charged, wanted)...)
	return &trust.Charge{Permit: all.Permit, Time: all.Time, Machines: machines[:min(len(machines), trust.MaxItems)]}
}

// await confirms the head, and takes the steps that next gives until none is left. It calls one of fail and proceed.
func (h *sharer) await(next func() (chargeStep, error), late error, fail func(error), proceed func()) {
	env := h.s.env
	deadline, open := env.Uptime()+chargePatience, true
	end := func(err error) {
		if !open {
			return
		}
		open = false
		env.After(roomKept, h.makeRoom)
		if err != nil {
			fail(err)
		} else {
			proceed()
		}
	}
	env.After(chargePatience, func() { end(late) })
	var judge func(error)
	judge = func(err error) {
		var step chargeStep
		if env.Uptime() >= deadline || errors.Is(err, ErrBehind) { // also after a pause, in which its caller may have gone
			err = late
		} else if err == nil {
			step, err = next()
		}
		switch {
		case err != nil || !step.wait:
			end(err)
		case step.charge == nil:
			env.After(chargePoll, func() { judge(nil) })
		default:
			h.submit(step.charge, judge)
		}
	}
	h.s.ConfirmHead(chargePatience, judge)
}

// submit calls done once the head shows a charge, or that other charges have spent the day.
func (h *sharer) submit(charge *trust.Charge, done func(error)) {
	admitter{h.s}.Submit(trust.NewRecord(charge), func(receipt ledger.Receipt, err error) {
		if err == nil && receipt.Outcomes[0].Refusal == trust.ErrHoardFull {
			err = trust.ErrHoardFull
		}
		done(err)
	})
}

// makeRoom answers the other signers' acceptances and charges, and gives back the room that its own requests no longer need.
func (h *sharer) makeRoom() {
	h.follow()
	own, _ := h.s.view.Number()
	changed := h.changed
	h.changed = nil
	slices.SortFunc(changed, func(a, b trust.PublicKey) int { return bytes.Compare(a[:], b[:]) })
	for _, key := range slices.Compact(changed) {
		permit, err := h.s.book.Permit(key)
		asks := h.shares(key).Wanted(own) > 0
		owes := h.shares(key).Owes(own, h.s.state().Authority()) || asks && h.s.env.Uptime() >= h.needed[key]
		if errors.Is(err, ErrBehind) || h.charging(key) || err == nil && asks && !owes {
			h.changed = append(h.changed, key)
		} else if err == nil && owes {
			if known, err := h.s.counter.Charge(h.s.askedAt(key, permit.Signers()), h.today()); err == nil {
				h.submit(h.uncharged(known, 0), func(error) {})
			}
		}
	}
}

// AcceptPermit lets another signer's permit act on this signer's tickets, and waits for the signers that share it to make room.
func (s *Signer) AcceptPermit(key trust.PublicKey, done func(ledger.Receipt, error)) {
	s.book.Accept(key, func(receipt ledger.Receipt, err error) {
		permit, ended := s.book.Permit(key)
		if err != nil || ended != nil || len(permit.Acceptors) == 0 {
			done(receipt, err)
			return
		}
		own, _ := s.view.Number()
		unaware := func(id, of trust.SignerID) bool {
			return s.state().Authority().Active(id) != nil && !s.shares.shares(key).Knows(id, of)
		}
		end := func(error) {
			if own != permit.Issuer && unaware(permit.Issuer, permit.Acceptors[0]) {
				err = ErrUnshared
			}
			done(receipt, err)
		}
		s.shares.await(func() (chargeStep, error) {
			return chargeStep{wait: slices.ContainsFunc(permit.Signers(), func(id trust.SignerID) bool { return unaware(id, own) })}, nil
		}, ErrUnshared, end, func() { end(nil) })
	})
}
