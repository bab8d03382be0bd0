package trust

import (
	"cmp"
	"math"
	"slices"

	"meshlock/internal/core/codec"
)

// A Notice is what 0.5.0 stored in place of a denial. Its approved kinds and its secrets are
// denials, byte for byte. Its single-signer revocations could be pardoned, and a node cannot know that it
// has every pardon, so none is ever taken from another node. A pardon is, by a node whose own notice it lifts.
type Notice struct {
	Denial
	dating Signature
}

// Notices is a stored list of them.
type Notices []Notice

const (
	noticePlain, noticeDated DenialKind = 1, 6
)

// Code implements codec.Value.
func (list *Notices) Code(c *codec.Coder) { codec.List(c, (*[]Notice)(list), 1<<20) }

// Code implements codec.Value.
func (n *Notice) Code(c *codec.Coder) {
	if codec.Uint(c, &n.Kind); !n.singleSigner() {
		n.codeMeaning(c)
		n.codeProof(c)
		return
	}
	codec.Uint(c, &n.Signer)
	if codec.List(c, &n.Targets, 1); len(n.Targets) == 0 {
		c.Reject("a notice of nothing")
	}
	if n.Kind == noticePlain {
		n.Signature.Code(c)
		return
	}
	codec.Uint(c, &n.Round)
	codec.Uint(c, &n.Issued)
	n.Signature.Code(c)
	n.dating.Code(c)
}

func (n *Notice) singleSigner() bool { return n.Kind == noticePlain || n.Kind == noticeDated }

// lastRound is beyond every pardon.
const lastRound = math.MaxUint32

func (d *Denial) lifts(notice *Denial) bool {
	return d.Pardon() && d.Round >= notice.Round && notice.Round != lastRound && d.Signer == notice.Signer && d.Targets[0] == notice.Targets[0]
}

func (d *Denial) pardonedBy(pardon *Denial) bool { return d.Kind == DenyCarried && pardon.lifts(d) }

// Carried returns the open denials that a pardon could lift. A node shows them to others, which answer with PardonOf.
func (set *Denials) Carried() []*Denial {
	if set.others == 0 {
		return nil
	}
	return set.list(func(k *known) bool { return k.open && k.Kind == DenyCarried && k.Round != lastRound })
}

// PardonOf returns a known pardon that lifts a denial, or nil.
func (set *Denials) PardonOf(d *Denial) *Denial {
	if i := slices.IndexFunc(set.pardons, d.pardonedBy); i >= 0 {
		return set.pardons[i]
	}
	return nil
}

// addPardon takes one that the node has missed, on the approvals of current signers, as 0.5.0 would have.
func (set *Denials) addPardon(v *Verifier, d *Denial) (news bool, err error) {
	if !slices.ContainsFunc(set.bySlot[d.Targets[0].Slot], func(n naming) bool { return n.by.pardonedBy(d) }) {
		return false, nil
	}
	if err = d.CheckSigners(set.head.Authority()); err == nil {
		err = d.Verify(v, set.head.Network, set.head.Authority())
	}
	if err == nil {
		set.Restore([]*Denial{d})
	}
	return err == nil, err
}

// Denials returns what blocks the same machines as the notices did at a head. What has no proof
// that still counts is carried, on this node alone, until the next authority change.
func (list Notices) Denials(s *Sight) (denials []*Denial) {
	a := s.Authority()
	carry := func(targets []Target, signer SignerID, round uint32) {
		denials = append(denials, &Denial{Kind: DenyCarried, Targets: targets, Epoch: a.Epoch, Signer: signer, Round: round})
	}
	for _, n := range list {
		d := n.Denial
		d.Approvals = slices.DeleteFunc(slices.Clone(d.Approvals), func(v Vote) bool { return !d.Pardon() && a.Active(v.Signer) == nil })
		if d.Kind == DenyApproved && d.CheckSigners(a) != nil {
			carry(d.Targets, 0, lastRound)
		} else if !n.singleSigner() {
			denials = append(denials, &d)
		}
	}
	for id := range SignerID(len(a.Signers)) {
		for target := range slices.Chunk(list.blockedBy(s, id), 1) {
			var round uint32
			for _, n := range list {
				if n.singleSigner() && n.Signer == id && n.Targets[0] == target[0] {
					round = max(round, n.Round)
				}
			}
			carry(target, id, round)
		}
	}
	return denials
}

// blockedBy is the rule of 0.5.0: the earliest unpardoned notices that fit the budget, unless
// their signer is stolen, they are a flood, or some that do not fit have no date.
func (list Notices) blockedBy(s *Sight, id SignerID) (blocked []Target) {
	var queue []Notice
	for _, n := range list {
		if n.Removes(id).stolen() && !n.settled(s) {
			return nil
		}
		if n.singleSigner() && n.Signer == id && !n.settled(s) && !slices.ContainsFunc(list, n.liftedBy) {
			queue = append(queue, n)
		}
	}
	a := s.Authority()
	slices.SortStableFunc(queue, func(x, y Notice) int { return cmp.Compare(x.Issued, y.Issued) })
	for _, n := range queue {
		if slices.Contains(blocked, n.Targets[0]) {
			continue
		} else if len(blocked) < a.budget(s.Summary.Tallies[id]) {
			blocked = append(blocked, n.Targets[0])
		} else if n.Kind == noticePlain {
			return nil
		}
	}
	if a.handOver(id).stolen() || len(queue) > 4*int(a.Policy.Budget) {
		return nil
	}
	return blocked
}

// liftedBy reports whether another notice is the pardon of a single-signer one, or its dated form.
func (n *Notice) liftedBy(other Notice) bool {
	return other.lifts(&n.Denial) || n.Kind == noticePlain && other.Kind == noticeDated && other.Signer == n.Signer && other.Targets[0] == n.Targets[0]
}
