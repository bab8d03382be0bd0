package trust

import (
	"cmp"
	"math"
	"slices"
)

// A signer's lone notices count against its revocation budget until the log
// settles them. Only the earliest that fit are in force. So a stolen signer
// cannot block the fleet, and one that has forgotten what it spent cannot lift
// a notice by issuing another.
//
// Undated notices have no order, so they void all of the signer's if they do
// not fit. So does a flood, of which one notice too many is kept, and spread, as the proof.

// floodBudgets is how many whole budgets of dated notices make a flood. An honest
// signer gets there only by spending its budget again after each of four restores.
const floodBudgets = 4

// LastRound has no round after it. So no pardon lifts a notice of that round, or the
// machine would be immune to the signer for ever.
const LastRound = math.MaxUint32

func (n *Notice) lone(id SignerID) bool { return n.Kind == NoticeRevoke && n.Signer == id }

func (n *Notice) concerns(id SignerID, target Target) bool {
	return n.Signer == id && len(n.Targets) == 1 && n.Targets[0] == target
}

// Issuers lists the signers of which a lone notice is held.
func (set *Notices) Issuers() []SignerID {
	var ids []SignerID
	for i := range set.held {
		if n := &set.held[i].Notice; n.Kind == NoticeRevoke && !slices.Contains(ids, n.Signer) {
			ids = append(ids, n.Signer)
		}
	}
	slices.Sort(ids)
	return ids
}

// Round returns the last round of a signer's revocations, or of their pardons,
// that is held for a machine.
func (set *Notices) Round(kind NoticeKind, id SignerID, target Target) (round uint32, held bool) {
	for i := range set.held {
		if n := &set.held[i].Notice; n.Kind == kind && n.concerns(id, target) {
			round, held = max(round, n.Round), true
		}
	}
	return round, held
}

// outdone reports whether a lone notice is pardoned, or is the plain form of one that is held.
func (set *Notices) outdone(revoke *Notice) bool {
	for i := range set.held {
		n := &set.held[i].Notice
		lifts := n.Kind == NoticePardon && n.Round >= revoke.Round && revoke.Round != LastRound
		dates := n.Kind == NoticeRevoke && n.Extended() && !revoke.Extended()
		if (lifts || dates) && n.concerns(revoke.Signer, revoke.Targets[0]) {
			return true
		}
	}
	return false
}

// full reports whether a signer's dated, or undated, notices prove a flood.
func (set *Notices) full(s *State, id SignerID, dated bool) bool {
	room := int(s.Authority().Policy.Budget)
	if dated {
		room *= floodBudgets
	}
	for i := range set.held {
		if n := &set.held[i].Notice; n.lone(id) && n.Extended() == dated && n.open(s) {
			room--
		}
	}
	return room < 0
}

func (set *Notices) flooded(s *State, id SignerID) bool {
	return set.full(s, id, true) || set.full(s, id, false)
}

// queue returns a signer's earliest unsettled notice against each machine, the earliest first.
func (set *Notices) queue(s *State, id SignerID) []*heldNotice {
	var queue []*heldNotice
	for i := range set.held {
		if h := &set.held[i]; h.lone(id) && h.open(s) {
			queue = append(queue, h)
		}
	}
	slices.SortStableFunc(queue, func(a, b *heldNotice) int { return cmp.Compare(a.Issued, b.Issued) })
	seen := map[Target]bool{}
	return slices.DeleteFunc(queue, func(h *heldNotice) bool {
		repeated := seen[h.Targets[0]]
		seen[h.Targets[0]] = true
		return repeated
	})
}

// Named returns the machines that a signer's lone notices name, in force or not, the earliest first.
func (set *Notices) Named(s *State, id SignerID) []Target {
	var targets []Target
	for _, h := range set.queue(s, id) {
		targets = append(targets, h.Targets[0])
	}
	return targets
}

// Standing returns the machines that a signer's lone notices block, and those that
// they would block with more budget. It returns neither if the notices are void.
func (set *Notices) Standing(s *State, id SignerID) (blocked, beyond []Target) {
	stolen := func(h heldNotice) bool { return h.removes(id) != nil && h.removes(id).Stolen && h.open(s) }
	queue := set.queue(s, id)
	if len(queue) == 0 || set.flooded(s, id) || slices.ContainsFunc(set.held, stolen) {
		return nil, nil
	}
	fit := min(len(queue), s.Authority().budget(s.Summary.Tallies[id]))
	if fit < len(queue) && !queue[fit].Extended() {
		return nil, nil
	}
	targets := make([]Target, len(queue))
	for i, h := range queue {
		targets[i] = h.Targets[0]
	}
	return targets[:fit:fit], targets[fit:]
}

// Blocked returns the machines that a signer's lone notices block, the earliest first.
func (set *Notices) Blocked(s *State, id SignerID) []Target {
	blocked, _ := set.Standing(s, id)
	return blocked
}

// Revocation returns a signer's notice against a machine: the one that is held, or
// else one that no known pardon lifts and that is later than all its others.
func (set *Notices) Revocation(network Hash, id SignerID, signingKey PrivateKey, target Target, unixMilli int64) Notice {
	issued := uint64(max(1, unixMilli))
	for i := range set.held {
		if n := &set.held[i].Notice; n.lone(id) {
			if n.concerns(id, target) {
				return *n
			}
			issued = max(issued, n.Issued+1)
		}
	}
	round, pardoned := set.Round(NoticePardon, id, target)
	if pardoned && round != LastRound {
		round++
	}
	return NewRevokeNotice(network, id, signingKey, target).Date(network, signingKey, round, issued)
}

// Inheritable reports whether a notice is a retired signer's, unsettled and not pardoned,
// and returns what was left of that signer's budget. It may have been signed since the retirement.
func (set *Notices) Inheritable(v *Verifier, s *State, n *Notice) (budget int, ok bool) {
	if n.Kind != NoticeRevoke || len(n.Targets) != 1 || !n.open(s) || s.Authority().Active(n.Signer) != nil ||
		set.outdone(n) || n.checkSignatures(v, s) != nil {
		return 0, false
	}
	return s.Authority().budget(s.Summary.Tallies[n.Signer]), true
}
