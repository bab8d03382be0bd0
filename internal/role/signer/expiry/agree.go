package expiry

import (
	"cmp"
	"io"
	"maps"
	"slices"
	"time"

	"golang.org/x/crypto/nacl/box"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
)

// leaseTime is how long a signer lets its approval stand. It covers the rest of a request, and a seal.
const leaseTime = 4 * answerTime

// An Expirer agrees with the other signers on the machines that its Watch finds dead, and has them revoked.
//
// An approval covers one exact list, and the signers' counts differ a little. So each signer approves the part of
// a request that it agrees with. If no part has enough approvals, the asker tries again with what enough of the parts have in common.
type Expirer struct {
	cfg   *Config
	watch *Watch
	// request is this signer's own, or nil.
	request *request
	// judging holds the signers for whose requests a last call is under way.
	judging map[trust.SignerID]bool
}

type request struct {
	machines        []trust.Target
	public, private *[32]byte
	sent            time.Duration
	approvals       map[trust.SignerID]approval
	// offers is nil unless this request narrows an earlier one.
	offers offers
}

// offers holds the machines that each signer approved at the first request.
type offers map[trust.SignerID][]trust.Target

type approval struct {
	machines  []trust.Target
	lease     trust.Lease
	signature trust.Signature
}

// NewExpirer makes the Expirer that acts after each of a Watch's roll calls.
func NewExpirer(w *Watch) *Expirer {
	e := &Expirer{cfg: w.cfg, watch: w, judging: map[trust.SignerID]bool{}}
	w.counted = e.askForDue
	e.cfg.Env.After(leaseTime, func() { // no disk can be relied on to say whether the signer approved just before it stopped
		if e.cfg.limit() > 0 {
			e.endLeases()
		}
	})
	return e
}

// approve signs the signer's approval of an expiry, and sees to it that the approval lapses.
func (e *Expirer) approve(own trust.SignerID, machines []trust.Target) approval {
	lease := e.cfg.head().Lease(own)
	e.cfg.Env.After(leaseTime, func() {
		if e.cfg.head().Lease(own).Number == lease.Number && e.anyIsIn(machines) {
			e.endLeases()
		}
	})
	return approval{machines, lease, e.cfg.Signer.Approve(machines, lease)}
}

func (e *Expirer) anyIsIn(machines []trust.Target) bool {
	return slices.ContainsFunc(machines, e.cfg.head().Holds)
}

// endLeases logs a discard that names no statement. Its only effect is to use up a number.
func (e *Expirer) endLeases() {
	record := new(trust.Discard)
	_, _ = io.ReadFull(e.cfg.Env.Entropy(), record.Approval[:]) // it never fails
	_ = e.cfg.Signer.EndLeases(record)                          // if the signer is out or its queue is full, its leases end anyway
}

func (e *Expirer) askForDue() { e.ask(e.watch.due(wire.MaxExpiring), nil) }

func (e *Expirer) ask(machines []trust.Target, offered offers) {
	if e.request != nil || len(machines) == 0 {
		return
	}
	public, private, _ := box.GenerateKey(e.cfg.Env.Entropy()) // reading that never fails
	e.request = &request{machines, public, private, e.cfg.Env.Uptime(), map[trust.SignerID]approval{}, offered}
	m := &wire.AskExpiry{Machines: machines, ReplyKey: *public}
	e.cfg.Signer.SignRequest(m)
	e.cfg.Signer.Mail(trust.PublicKey{}, m)
	e.watch.lastCall(machines, func(dead []trust.Target) {
		e.cfg.Env.After(answerTime/2, func() { e.conclude(dead) })
	})
}

// Asked takes another signer's request.
func (e *Expirer) Asked(sender trust.SignerID, m *wire.AskExpiry) {
	head := e.cfg.head()
	asker := head.Authority().Signers[sender].SealingKey
	if e.judging[sender] || !e.cfg.Verifier.Verify(asker, m.Statement(head.Network), m.Signature) {
		return
	}
	e.judging[sender] = true
	e.watch.lastCall(m.Machines, func(dead []trust.Target) {
		delete(e.judging, sender)
		own, err := e.cfg.Signer.ID()
		if err != nil || len(dead) == 0 {
			return
		}
		given := e.approve(own, dead)
		reply := &wire.ExpiryApproval{Machines: dead, Lease: given.lease}
		sealed, _ := box.SealAnonymous(nil, given.signature[:], &m.ReplyKey, e.cfg.Env.Entropy()) // reading that never fails
		copy(reply.Box[:], sealed)
		e.cfg.Signer.Mail(asker, reply)
	})
}

// Approved takes another signer's answer to this signer's request.
func (e *Expirer) Approved(sender trust.SignerID, m *wire.ExpiryApproval) {
	r, head := e.request, e.cfg.head()
	if r == nil {
		return
	}
	opened, genuine := box.OpenAnonymous(nil, m.Box[:], r.public, r.private)
	if genuine && e.cfg.Verifier.Verify(head.Authority().Signers[sender].SigningKey, trust.ExpiryStatement(head.Network, m.Machines, m.Lease), trust.Signature(opened)) {
		r.approvals[sender] = approval{m.Machines, m.Lease, trust.Signature(opened)}
	}
}

// conclude ends the request. Dead are the machines that ignored this signer's own last call.
func (e *Expirer) conclude(dead []trust.Target) {
	r := e.request
	e.request = nil
	own, err := e.cfg.Signer.ID()
	if err != nil || e.cfg.Env.Uptime()-r.sent > 3*answerTime { // a signer that was paused has old answers
		return
	}
	dead = slices.DeleteFunc(dead, func(t trust.Target) bool { return !e.watch.isDue(e.cfg.Ledger.Directory().Target(t)) })
	delete(r.approvals, own)
	needed := e.cfg.head().Authority().Approvals() - 1
	machines, approvers := r.longestApproved(dead, needed)
	if len(machines) == 0 {
		e.ask(r.narrow(dead, needed))
		return
	}
	r.approvals[own] = e.approve(own, machines)
	expiry := trust.Update{Kind: trust.KindRevoke, Targets: machines}
	for _, id := range slices.Sorted(slices.Values(append(approvers, own))) {
		expiry.Approvals = append(expiry.Approvals, trust.Vote{Signer: id, Signature: r.approvals[id].signature})
		expiry.Leases = append(expiry.Leases, r.approvals[id].lease)
	}
	e.submit(expiry)
}

// submit has an expiry sealed, and then goes on to the next machines that are due. It gives the expiry up if that takes too long.
func (e *Expirer) submit(expiry trust.Update) {
	giveUp := e.cfg.Env.After(leaseTime, func() {
		if e.anyIsIn(expiry.Targets) {
			e.endLeases()
		}
	})
	reason := "expired: not seen for " + proposal.DescribeSeconds(e.cfg.head().Settings().ExpireAfter)
	err := e.cfg.Signer.Revoke(expiry, reason, func(ledger.Receipt, error) {
		giveUp.Stop()
		if !e.anyIsIn(expiry.Targets) {
			e.askForDue()
		}
	})
	if err != nil {
		e.cfg.Env.Log().Warn("cannot revoke machines that have expired", "count", len(expiry.Targets), "error", err)
	}
}

// longestApproved returns the longest list of dead machines that so many other signers have approved, and those signers.
func (r *request) longestApproved(dead []trust.Target, needed int) (machines []trust.Target, approvers []trust.SignerID) {
	if needed == 0 {
		return dead, nil
	}
	signers := slices.Sorted(maps.Keys(r.approvals))
	for _, first := range signers {
		list := r.approvals[first].machines
		var alike []trust.SignerID
		for _, id := range signers {
			if slices.Equal(r.approvals[id].machines, list) {
				alike = append(alike, id)
			}
		}
		if slices.Equal(common(dead, list), list) && len(alike) >= needed && len(list) > len(machines) {
			machines, approvers = list, alike
		}
	}
	return machines, approvers
}

// narrow returns the next list to ask for: dead machines that so many other signers have all offered to approve.
// A signer that has not kept to its offer is left out from then on, so each liar costs one more request at most.
func (r *request) narrow(dead []trust.Target, needed int) (machines []trust.Target, _ offers) {
	remaining := r.offers
	if remaining == nil {
		remaining = offers{}
		for id, a := range r.approvals {
			remaining[id] = common(dead, a.machines)
		}
	} else {
		maps.DeleteFunc(remaining, func(id trust.SignerID, offered []trust.Target) bool {
			return len(dead) < len(r.machines) || len(common(r.machines, offered)) == len(r.machines) && !slices.Equal(r.approvals[id].machines, r.machines)
		})
	}
	return remaining.longestCommon(needed), remaining
}

// longestCommon tries each machine with the longest offers that have it.
func (o offers) longestCommon(needed int) (best []trust.Target) {
	signers := slices.SortedFunc(maps.Keys(o), func(a, b trust.SignerID) int { return cmp.Or(len(o[b])-len(o[a]), cmp.Compare(a, b)) })
	tried := map[trust.Target]bool{}
	for _, first := range signers {
		for _, machine := range o[first] {
			list, count := o[first], 0
			for _, id := range signers {
				if !tried[machine] && count < needed && slices.Contains(o[id], machine) {
					list, count = common(list, o[id]), count+1
				}
			}
			tried[machine] = true
			if count == needed && len(list) > len(best) {
				best = list
			}
		}
	}
	return best
}

// common returns the machines of one list that another has too.
func common(list, other []trust.Target) []trust.Target {
	return slices.DeleteFunc(slices.Clone(list), func(t trust.Target) bool { return !slices.Contains(other, t) })
}
