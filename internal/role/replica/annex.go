package replica

import (
	"maps"
	"slices"

	"meshlock/internal/core/supersede"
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
	if s := m.Supersedes; s != nil && (len(s.Votes) != 1 || !signed(s.Statement(head.Network, m.Run), s.Votes[0])) {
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

// after returns the annex for the block after a head. If its starts begin a run, a supersession waits for votes in that run.
func (a annexes) after(head *trust.State) trust.Annex {
	annex, weight := a.wished(head), 0
	for _, start := range annex.Starts {
		weight += head.Authority().Weight(start.Signer)
	}
	if weight > head.Authority().Tolerance() {
		annex.Supersedes = nil
	}
	return annex
}

// wished returns every start, and a supersession that a quorum has voted for.
func (a annexes) wished(head *trust.State) (annex trust.Annex) {
	authority, lineage := head.Authority(), &head.Summary.Extension.Lineage
	if !authority.HasRecords() {
		return annex
	}
	gathered, weights := map[string]*trust.Supersession{}, map[string]int{}
	for _, id := range slices.Sorted(maps.Keys(a)) {
		wishes := a[id]
		if wishes.Run != lineage.Current() || authority.Weight(id) == 0 {
			continue
		}
		annex.Starts = append(annex.Starts, wishes.Starts...)
		s := wishes.Supersedes
		if s == nil || len(s.Stretches) == 0 || lineage.Covers(s.Stretches[len(s.Stretches)-1]) {
			continue
		}
		statement := string(s.Statement(head.Network, wishes.Run))
		if gathered[statement] == nil {
			gathered[statement] = &trust.Supersession{Stretches: s.Stretches, NextAddress: s.NextAddress}
		}
		gathered[statement].Votes = append(gathered[statement].Votes, s.Votes...)
		if weights[statement] += authority.Weight(id); weights[statement] >= authority.Quorum() {
			annex.Supersedes = gathered[statement]
		}
	}
	return annex
}

// supersedingDue reports whether a block is wanted even if it has no update. One block supersedes a branch,
// and more follow until the log is above that branch, because a machine's height never falls.
func (g *reign) supersedingDue() bool {
	head := g.head()
	if g.loading() || g.ledger.Directory().AwaitsRecovery() {
		return false
	}
	return head.Height() < head.Summary.Extension.Lineage.Overtakes() || g.annexes.wished(head).Supersedes != nil || g.owesSeal()
}

// convincing returns the test that machines on a superseded branch put to a seal, if the running signers can pass it.
// Those machines go by their own branch's signers, of whom the first quorum to vote may hold too few.
func (g *reign) convincing() func([]trust.SignerID) bool {
	stranded, live := g.feed.Stranded(), g.head().Authority()
	if stranded == nil {
		return nil
	}
	test := func(signers []trust.SignerID) bool { return supersede.Convinces(live, signers, stranded.Authority()) }
	if voters, _ := g.heardSigners(); !test(voters) {
		return nil
	}
	return test
}

// owesSeal reports whether such machines wait for a head that they can take.
func (g *reign) owesSeal() bool {
	stranded := g.feed.Stranded()
	return stranded != nil && g.convincing() != nil && !stranded.SupersededBy(&g.head().Trail)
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
