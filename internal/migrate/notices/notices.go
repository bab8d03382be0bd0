// Package notices reads the unsealed revocations that 0.5.0 to 0.8.0 stored, and says which of them still block.
//
// It needs only the core, so the ledger and the feed may import it.
package notices

import (
	"cmp"
	"math"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// A Notice is what 0.5.0 stored in place of a denial. Its approved kinds and its secrets are denials, byte for
// byte. A single signer's notice could be pardoned, and a node cannot know that it has every pardon. So such a
// notice becomes a trust.DenyCarried, which blocks its machine on that node alone.
type Notice struct {
	trust.OldDenial
	dating trust.Signature
	secret trust.Secret
}

// A List is the notices of one store.
type List []Notice

const plain, disable, dated trust.DenialKind = 1, 5, 6

// lastRound is beyond every pardon.
const lastRound = math.MaxUint32

// Code implements codec.Value.
func (list *List) Code(c *codec.Coder) { codec.List(c, (*[]Notice)(list), 1<<20) }

// Code implements codec.Value.
func (n *Notice) Code(c *codec.Coder) {
	codec.Uint(c, &n.Kind)
	if n.Kind == disable {
		n.secret.Code(c)
		return
	} else if !n.singleSigner() {
		n.CodeAfterKind(c)
		return
	}
	codec.Uint(c, &n.Signer)
	codec.List(c, &n.Targets, 1)
	if len(n.Targets) == 0 {
		c.Reject("a notice of nothing")
	}
	if n.Kind == plain {
		n.Signature.Code(c)
		return
	}
	codec.Uint(c, &n.Round)
	codec.Uint(c, &n.Issued)
	n.Signature.Code(c)
	n.dating.Code(c)
}

func (n *Notice) singleSigner() bool { return n.Kind == plain || n.Kind == dated }

// Denials returns what blocks the same machines as the notices did at a head.
func (list List) Denials(s *trust.Sight) (denials []trust.Denial) {
	a := s.Authority()
	carry := func(targets []trust.Target, signer trust.SignerID, round uint32) {
		denials = append(denials, &trust.OldDenial{Kind: trust.DenyCarried, Targets: targets, Epoch: a.Epoch, Signer: signer, Round: round})
	}
	for _, n := range list {
		if n.Kind == disable {
			denials = append(denials, &trust.Disablement{Secret: n.secret})
		}
		if n.Kind == disable || n.singleSigner() || n.Pardon() {
			continue
		}
		d := n.OldDenial
		d.Approvals = slices.DeleteFunc(slices.Clone(d.Approvals), func(v trust.Vote) bool { return a.Active(v.Signer) == nil })
		if d.Kind == trust.DenyApproved && d.CheckSigners(a) != nil {
			carry(d.Targets, removedApprover(a, n.Approvals), lastRound)
		} else {
			denials = append(denials, &d)
		}
	}
	for id := range trust.SignerID(len(a.Signers)) {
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

// removedApprover names the signer whose release ends a notice that has lost its approvals.
func removedApprover(a *trust.Authority, approvals []trust.Vote) (id trust.SignerID) {
	for _, v := range approvals {
		if id = v.Signer; a.Active(id) == nil {
			break
		}
	}
	return id
}

// blockedBy is the rule of 0.5.0: the earliest unpardoned notices that fit the budget, unless
// their signer is stolen, they are a flood, or some that do not fit have no date.
func (list List) blockedBy(s *trust.Sight, id trust.SignerID) (blocked []trust.Target) {
	var queue []Notice
	for _, n := range list {
		if h := n.Unmet(id, s); h != nil && h.Stolen {
			return nil
		}
		if n.singleSigner() && n.Signer == id && !s.Gone(n.Targets[0]) && !slices.ContainsFunc(list, n.liftedBy) {
			queue = append(queue, n)
		}
	}
	a := s.Authority()
	budget := int(a.Policy.Budget)
	slices.SortStableFunc(queue, func(x, y Notice) int { return cmp.Compare(x.Issued, y.Issued) })
	for _, n := range queue {
		switch {
		case slices.Contains(blocked, n.Targets[0]):
		case len(blocked) < budget-int(s.Summary.Tallies[id].Spent):
			blocked = append(blocked, n.Targets[0])
		case n.Kind == plain:
			return nil
		}
	}
	if h := a.Signers[id].HandOver; h != nil && h.Stolen || len(queue) > 4*budget {
		return nil
	}
	return blocked
}

// liftedBy reports whether another notice is the pardon of a single signer's one, or its dated form.
func (n *Notice) liftedBy(other Notice) bool {
	return pardons(&other.OldDenial, &n.OldDenial) || n.Kind == plain && other.Kind == dated && other.Signer == n.Signer && other.Targets[0] == n.Targets[0]
}

func pardons(pardon, notice *trust.OldDenial) bool {
	return pardon.Pardon() && pardon.Round >= notice.Round && notice.Round != lastRound &&
		pardon.Signer == notice.Signer && pardon.Targets[0] == notice.Targets[0]
}
