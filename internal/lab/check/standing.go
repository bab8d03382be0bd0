package check

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/lab/record"
)

// A suspension is how one admission stands.
type suspension struct {
	suspended bool
	// alone is the one signer that may resume it, or nil if that takes approvals.
	alone *trust.SignerID
	// times counts its suspensions, and ordered those that no single signer made.
	times   uint16
	ordered uint8
}

func (l *life) awaitsKey() bool {
	return len(l.barred) > 0 && l.current.Generation == 0 && l.current.Admitted > l.versions[0].from
}

// named returns the member that a statement names, or nil.
func (m *model) named(ref trust.Ref) *life {
	l := m.occupants[ref.Slot]
	if l == nil || l.current.Admitted > ref.Seen || ref.Identity != [8]byte{} && ref.Identity != [8]byte(l.current.Identity[:]) {
		return nil
	}
	admission := codec.Encode(&trust.Target{Identity: l.current.Identity, Slot: ref.Slot, Admitted: l.current.Admitted})
	if hash := hashOf("occupant", admission); ref.Occupant != [2]byte(hash[:]) {
		return nil
	}
	return l
}

// actedOn is named for an item that took effect, and so must name a member.
func (m *model) actedOn(what string, ref trust.Ref) *life {
	l := m.named(ref)
	if l == nil {
		m.unsignedf("a %s takes effect on slot %d, where it names no member", what, ref.Slot)
	}
	return l
}

// checkRefusal reports a hold or an order that the log has refused for a member. Its seal would lift the denial.
func (m *model) checkRefusal(u *trust.Update, item int) {
	var l *life
	switch u.Kind {
	case trust.KindHold:
		l = m.named(u.Hold.Machine)
	case trust.KindOrder:
		if l = m.named(listed(&u.Revocation.List, item)); l != nil && u.Revocation.Suspend && u.Revocation.Machines[item].Count != uint16(l.ordered) {
			return // approvers have suspended it since
		}
	}
	if l != nil {
		m.unsignedf("a %v of %s, a member, is sealed with no effect", u.Kind, l.current.Name)
	}
}

func listed(list *trust.List, item int) trust.Ref {
	return trust.Ref{Slot: list.Machines[item].Slot, Occupant: list.Machines[item].Occupant, Seen: list.Seen}
}

func (m *model) hold(h *trust.Hold) {
	switch l := m.actedOn("hold", h.Machine); {
	case l == nil:
	case slices.ContainsFunc(m.relays, func(r trust.Relay) bool { return r.Machine.Identity == l.current.Identity }):
		m.unsignedf("signer %d alone blocks the relay %s", h.Signer, l.current.Name)
	case h.Suspend:
		m.suspend(l, &h.Signer)
	default:
		m.remove(record.Revoke, l)
	}
}

func (m *model) order(v *trust.Revocation, item int) {
	switch l := m.actedOn("order", listed(&v.List, item)); {
	case l == nil:
	case !v.Suspend:
		m.remove(record.Revoke, l)
	case v.Machines[item].Count != uint16(l.ordered):
		m.disorderedf("an order suspends %s a second time", l.current.Name)
	default:
		m.suspend(l, nil)
	}
}

// suspend leaves to the approvers a machine that two parties have suspended.
func (m *model) suspend(l *life, by *trust.SignerID) {
	if l.times++; by == nil {
		l.ordered++
	} else if l.suspended && (l.alone == nil || *l.alone != *by) {
		by = nil
	}
	l.suspended, l.alone = true, by
	l.bar(m.height())
	m.did(record.Suspend, l.current.Identity)
}

func (m *model) resume(u *trust.Update, item int) {
	switch l := m.actedOn("resumption", listed(&u.Resumption.List, item)); {
	case l == nil:
	case !l.suspended || u.Resumption.Machines[item].Count != l.times:
		m.unsignedf("%s is resumed, but not from the suspension that was named", l.current.Name)
	case u.Kind == trust.KindResume && (l.alone == nil || *l.alone != u.Signer):
		m.unsignedf("signer %d alone ends another's suspension of %s", u.Signer, l.current.Name)
	default:
		if l.suspended = false; !l.awaitsKey() {
			l.admit(m.height())
		}
		m.did(record.Resume, l.current.Identity)
	}
}

// reinstate admits a revoked identity anew. It stays barred until it rotates.
func (m *model) reinstate(r *trust.Returning, slot uint32) {
	l := m.lives[r.Identity]
	switch {
	case l == nil || l.removed == 0 || l.current.Admitted != r.Ended || l.current.Subject != r.Subject:
		m.unsignedf("%s is reinstated, but is not the machine that was last revoked", r.Name)
	case !m.authorityAt(m.height()).isActive(r.Voucher):
		m.unsignedf("%s is reinstated on the vouch of signer %d, who is not trusted", r.Name, r.Voucher)
	default:
		l.removed = 0
		l.current = trust.Credential{Subject: r.Subject, Slot: slot, Admitted: m.height(), Vouched: m.height(), Voucher: r.Voucher, Vouch: r.Vouch}
		m.occupy(l)
		m.changed(record.Reinstate, l)
	}
}

// noteStarts begins a run if more signers have started than may lie.
func (m *model) noteStarts(a *authority, starts []trust.Start) {
	seed, started := append([]byte("meshlock run"), m.hashes[m.height()-1][:]...), map[int]bool{}
	for _, start := range starts {
		seed, started[int(start.Signer)] = append(seed, start.Nonce[:]...), true
	}
	if tolerance, _ := a.tolerance(); a.votes(func(id int) bool { return started[id] }) > tolerance {
		m.run = [16]byte(new(sha256.Sum256(seed))[:])
	}
}

// openHeal checks that a quorum voted for a heal, in this run and epoch.
func (m *model) openHeal(h *trust.Heal) {
	a, unvoted := m.authorityAt(m.height()), *h
	unvoted.Votes = nil
	body := codec.Encode(&unvoted)
	at := binary.AppendUvarint(binary.AppendUvarint(slices.Clone(m.run[:]), uint64(len(m.authorities)-1)), m.heals)
	if !m.isVoted(a, h.Votes, "heal", at, body[:len(body)-1]) { // the last byte counts the votes
		m.unsignedf("a heal has no quorum")
	}
	if m.heals++; h.Final != nil && h.Final.NewEpoch {
		m.authorities = append(m.authorities, authority{m.height(), a.signers, a.policy})
	}
}

// heal carries over a revocation or a suspension. The items after those are tokens.
func (m *model) heal(h *trust.Heal, item int) {
	if item >= len(h.Ends) {
		return
	}
	end := h.Ends[item]
	switch l := m.actedOn("heal", end.Machine); {
	case l == nil:
	case end.Standing.Holder == 0:
		m.remove(record.Revoke, l)
	default:
		l.times = max(l.times, end.Standing.Times)
		m.suspend(l, nil)
	}
}
