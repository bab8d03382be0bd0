package trust

import (
	"bytes"
	"slices"

	"meshlock/internal/core/codec"
)

// Notices is the set of notices that a node holds. The zero value is empty.
// Its methods take the node's head, and Prune must follow each new one. Denies
// and Standing need not wait for that, since a head is enforced before it is stored.
type Notices struct {
	held   []heldNotice // by id
	digest Hash
}

type heldNotice struct {
	id Hash
	Notice
}

func compareHashes(a, b Hash) int { return bytes.Compare(a[:], b[:]) }

// All returns the notices, to store or send.
func (set *Notices) All() []Notice {
	var all []Notice
	for i := range set.held {
		all = append(all, set.held[i].Notice)
	}
	return all
}

// Clone returns a set that later changes to this one leave alone.
func (set *Notices) Clone() *Notices { return &Notices{slices.Clone(set.held), set.digest} }

// Len returns the number of notices held.
func (set *Notices) Len() int { return len(set.held) }

// InForce counts the machines that lone notices block, and the other notices but for pardons.
func (set *Notices) InForce(s *State) int {
	count := 0
	for i := range set.held {
		if kind := set.held[i].Kind; kind != NoticeRevoke && kind != NoticePardon {
			count++
		}
	}
	for _, id := range set.Issuers() {
		count += len(set.Blocked(s, id))
	}
	return count
}

// Digest is the same on two nodes at one head that have nothing to tell each
// other. It is zero for an empty set.
func (set *Notices) Digest() Hash { return set.digest }

// Add verifies a notice and reports whether it was news. One that is already
// held, or that the log has settled, is no news and no error.
func (set *Notices) Add(v *Verifier, s *State, n Notice) (added bool, err error) {
	id := n.ID()
	at, known := set.search(id)
	// Peers that are behind offer settled revocations again, and those cost no signature check.
	if known || n.Kind == NoticeRevoke && len(n.Targets) == 1 && s.Authority().Active(n.Signer) != nil && !n.open(s) {
		return false, nil
	}
	if err := n.check(v, s); err != nil {
		return false, err
	}
	if !n.open(s) || n.Kind == NoticeRevoke && (set.outdone(&n) || set.full(s, n.Signer, n.Extended())) {
		return false, nil
	}
	set.held = slices.Insert(set.held, at, heldNotice{id, n})
	set.Prune(s)
	return true, nil
}

// Load puts back notices that this node verified and stored earlier. Their
// approvers may have been removed since, which does not lift them.
func (set *Notices) Load(s *State, notices []Notice) {
	for _, n := range notices {
		id := n.ID()
		if at, known := set.search(id); !known {
			set.held = slices.Insert(set.held, at, heldNotice{id, n})
		}
	}
	set.Prune(s)
}

func (set *Notices) search(id Hash) (int, bool) {
	return slices.BinarySearchFunc(set.held, id, func(h heldNotice, id Hash) int { return compareHashes(h.id, id) })
}

// Prune drops what a head has settled or a pardon has lifted, and reports
// whether there was any.
func (set *Notices) Prune(s *State) bool {
	before := len(set.held)
	set.drop(func(n *Notice) bool { return !n.open(s) || n.Kind == NoticeRevoke && set.outdone(n) })
	// A retired signer's budget is spent no more, so those beyond it would each get a turn.
	for _, id := range set.Issuers() {
		if s.Authority().Active(id) == nil {
			blocked := set.Blocked(s, id)
			set.drop(func(n *Notice) bool { return n.lone(id) && !slices.Contains(blocked, n.Targets[0]) })
		}
	}
	if set.digest = (Hash{}); len(set.held) > 0 {
		set.digest = HashOf("notices", codec.Func(func(c *codec.Coder) { set.codeDigest(c, s) }))
	}
	return len(set.held) != before
}

// drop lets unwanted see the whole set.
func (set *Notices) drop(unwanted func(*Notice) bool) {
	var kept []heldNotice
	for i := range set.held {
		if !unwanted(&set.held[i].Notice) {
			kept = append(kept, set.held[i])
		}
	}
	set.held = kept
}

// codeDigest names a flooding signer instead of its notices, since two nodes may
// hold different proofs of the flood. It leaves out dates while they decide
// nothing, so that older programs get the same digest.
func (set *Notices) codeDigest(c *codec.Coder, s *State) {
	var ids []Hash
	var flooding []SignerID
	for i := range set.held {
		if set.held[i].Kind != NoticeRevoke {
			ids = append(ids, set.held[i].id)
		}
	}
	for _, id := range set.Issuers() {
		if set.flooded(s, id) {
			flooding = append(flooding, id)
			continue
		}
		queue := set.queue(s, id)
		undated := len(queue) <= s.Authority().budget(s.Summary.Tallies[id])
		for _, h := range queue {
			if plain := h.Plain(); undated && h.Round == 0 {
				ids = append(ids, plain.ID())
			} else {
				ids = append(ids, h.id)
			}
		}
	}
	slices.SortFunc(ids, compareHashes)
	for i := range ids {
		ids[i].Code(c)
	}
	for i := range flooding {
		codec.Uint(c, &flooding[i])
	}
}

// open reports whether the log has yet to settle the notice. The removal of a
// retired signer does not lift its notices, but that of a stolen one does.
func (n *Notice) open(s *State) bool {
	authority := s.Authority()
	switch n.Kind {
	case NoticeDisable:
		return slices.Contains(authority.Disablements, n.Secret.Hash())
	case NoticeRemoval:
		return n.Change != nil && slices.ContainsFunc(authority.ActiveIDs(), func(id SignerID) bool { return n.removes(id) != nil })
	case NoticeRevoke, NoticePardon:
		if int(n.Signer) >= len(authority.Signers) || authority.Active(n.Signer) == nil && authority.Signers[n.Signer].HandOver.Stolen {
			return false
		}
	}
	return slices.ContainsFunc(n.Targets, func(t Target) bool { return t.Admitted > s.Height() || s.Holds(t) })
}

func (n *Notice) removes(id SignerID) *HandOver {
	if n.Kind != NoticeRemoval || int(id) >= len(n.Change.Authority.Signers) {
		return nil
	}
	return n.Change.Authority.Signers[id].HandOver
}

// Suspends reports whether a notice removes a signer that the log still trusts.
func (set *Notices) Suspends(s *State, id SignerID) bool {
	return s.Authority().Active(id) != nil && slices.ContainsFunc(set.held, func(h heldNotice) bool { return h.removes(id) != nil })
}

// Denies returns why a credential that passes the gate is blocked, or nil.
func (set *Notices) Denies(s *State, k *Credential) error {
	target := k.Target()
	for i := range set.held {
		n := &set.held[i].Notice
		switch n.Kind {
		case NoticeRevoke, NoticeApproved:
			if slices.Contains(n.Targets, target) && n.open(s) && (n.Kind == NoticeApproved || slices.Contains(set.Blocked(s, n.Signer), target)) {
				return ErrRevokedByNotice
			}
		case NoticeRemoval:
			handOver := n.removes(k.Voucher)
			if handOver != nil && handOver.Stolen && k.Vouched > handOver.CutOff.Height && s.Authority().Active(k.Voucher) != nil &&
				!slices.ContainsFunc(n.Change.Revouches, func(r Revouch) bool { return r.Machine == target }) {
				return ErrSignerSuspended
			}
		}
	}
	return nil
}

// LockOff reports whether a secret that the head still lists was presented.
func (set *Notices) LockOff(s *State) bool {
	return slices.ContainsFunc(set.held, func(h heldNotice) bool { return h.Kind == NoticeDisable && h.open(s) })
}
