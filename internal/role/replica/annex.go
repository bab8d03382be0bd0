package replica

import (
	"maps"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// annexes holds what each signer last asked to have in a block's annex. Every signature in it has been verified.
// All replicas keep it, since any may come to lead.
type annexes map[trust.SignerID]*wire.Annex

// receiveAnnex takes a signer's wishes, if they are its own and it has signed them.
func (r *Replica) receiveAnnex(from trust.SignerID, m *wire.Annex) {
	head := r.feed.Furthest()
	signed := func(s trust.Statement, vote trust.Vote) bool {
		return vote.Signer == from && head.Authority().CheckVote(r.verifier, s, vote) == nil
	}
	if len(m.Starts) > 1 || len(m.Starts) == 1 && !signed(trust.StartStatement(head.Network, m.Run, m.Starts[0].Nonce), m.Starts[0].Vote) {
		return
	}
	if r.annexes[from] = m; r.reign != nil {
		r.reign.considerSoon()
	}
}

// settle forgets the starts that new blocks have carried. Their signers say so too, but a block later.
func (a annexes) settle(applied []trust.Applied) {
	for id, wishes := range a {
		if len(wishes.Starts) > 0 && slices.ContainsFunc(applied, func(b trust.Applied) bool {
			annex, err := b.Annex()
			return err == nil && annex.Carries(id, wishes.Starts[0].Nonce)
		}) {
			wishes.Starts = nil
		}
	}
}

// after returns the annex for the block after a head.
func (a annexes) after(head *trust.State) (annex trust.Annex) {
	authority, run := head.Authority(), head.Summary.Extension.Lineage.Current()
	for _, id := range slices.Sorted(maps.Keys(a)) {
		if authority.HasRecords() && a[id].Run == run && authority.Weight(id) > 0 {
			annex.Starts = append(annex.Starts, a[id].Starts...)
		}
	}
	return annex
}

// lacksStart reports whether a signer will refuse a block, because it has started since that was built.
func (g *reign) lacksStart(block *trust.Proposal) bool {
	return slices.ContainsFunc(g.annexes.after(g.head()).Starts, func(s trust.Start) bool { return !block.Annex.Carries(s.Signer, s.Nonce) })
}

// A rebuilding times the replacement of a proposal that lacks a start. The other signers may seal that proposal
// all the same, so it gets some time. That time doubles at one height, so a lying signer cannot keep it from a seal.
type rebuilding struct{ ticks, done int }

func (g *reign) rebuildForStarts() {
	if g.proposal == nil || !g.lacksStart(g.proposal) {
		return
	}
	if g.rebuilding.ticks++; g.rebuilding.ticks > 1<<min(g.rebuilding.done, 10) {
		g.rebuilding = rebuilding{done: g.rebuilding.done + 1}
		g.startHeight()
	}
}
