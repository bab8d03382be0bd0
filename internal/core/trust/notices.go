package trust

import (
	"bytes"
	"slices"

	"meshlock/internal/core/codec"
)

// Notices is the set of notices that a node holds. The zero value is empty.
// Its methods take the node's head, and Prune must follow each new one. Denies
// and Void need not wait for that, since a head is enforced before it is stored.
//
// A signer's lone notices count against its revocation budget until the log
// settles them. Once more are known than the budget allows, they are all void,
// so a stolen signer cannot block the fleet. One more than a full budget is
// kept, and spread, as the proof of that.
type Notices struct {
	held   []heldNotice // by id
	digest Hash
}

type heldNotice struct {
	id Hash
	Notice
}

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
	if !n.open(s) || n.Kind == NoticeRevoke && (set.pardoned(&n) || set.overflowed(s, n.Signer)) {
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
	return slices.BinarySearchFunc(set.held, id, func(h heldNotice, id Hash) int { return bytes.Compare(h.id[:], id[:]) })
}

// Prune drops what a head has settled or a pardon has lifted, and reports
// whether there was any.
func (set *Notices) Prune(s *State) bool {
	var kept []heldNotice
	for _, h := range set.held {
		if h.open(s) && (h.Kind != NoticeRevoke || !set.pardoned(&h.Notice)) {
			kept = append(kept, h)
		}
	}
	changed := len(kept) != len(set.held)
	set.held, set.digest = kept, Hash{}
	if len(kept) > 0 {
		set.digest = HashOf("notices", codec.Func(func(c *codec.Coder) { set.codeDigest(c, s) }))
	}
	return changed
}

// codeDigest names an overflowed signer instead of its notices, since two
// nodes may hold different proofs of the overflow.
func (set *Notices) codeDigest(c *codec.Coder, s *State) {
	for i := range set.held {
		if h := &set.held[i]; h.Kind != NoticeRevoke || !set.overflowed(s, h.Signer) {
			h.id.Code(c)
		}
	}
	for _, id := range s.Authority().ActiveIDs() {
		if set.overflowed(s, id) {
			codec.Uint(c, &id)
		}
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

func (set *Notices) pardoned(revoke *Notice) bool {
	pardon := Notice{Kind: NoticePardon, Signer: revoke.Signer, Targets: revoke.Targets}
	_, known := set.search(pardon.ID())
	return known
}

// Unsettled returns how many of a signer's lone notices are held.
func (set *Notices) Unsettled(id SignerID) int {
	count := 0
	for i := range set.held {
		if set.held[i].Kind == NoticeRevoke && set.held[i].Signer == id {
			count++
		}
	}
	return count
}

func (set *Notices) overflowed(s *State, id SignerID) bool {
	return set.Unsettled(id) > int(s.Authority().Policy.Budget)
}

// Void reports whether a signer's lone notices have no effect.
func (set *Notices) Void(s *State, id SignerID) bool {
	unsettled := 0
	for i := range set.held {
		n := &set.held[i].Notice
		if handOver := n.removes(id); handOver != nil && handOver.Stolen && n.open(s) {
			return true
		}
		if n.Kind == NoticeRevoke && n.Signer == id && n.open(s) {
			unsettled++
		}
	}
	return unsettled > s.Authority().budget(s.Summary.Tallies[id])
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
			if slices.Contains(n.Targets, target) && n.open(s) && (n.Kind == NoticeApproved || !set.Void(s, n.Signer)) {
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
