package replica

import (
	"bytes"
	"maps"
	"slices"

	"meshlock/internal/core/supersede"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// A healVote is the heal that a signer has voted for, with the statement that its verified vote signs.
type healVote struct {
	heal      *trust.Heal
	statement trust.Hash
	// at is the healingPoint of the head for which the vote counts.
	at string
}

// healingPoint is the same for heads at which the same votes count.
func healingPoint(head *trust.State) string {
	return string(new(trust.Heal).Statement(head.Network, &head.Summary))
}

// maxHealVotes bounds those that a replica keeps of one signer. The largest proposal has fewer parts.
const maxHealVotes = 400

// healVotes has each signer's last vote for each subject, and under the zero hash its last for any other heal.
// So a denial that only a few signers enforce holds no other heal up. All replicas keep the votes, since any may come to lead.
type healVotes map[trust.SignerID]map[trust.Hash]healVote

// receiveHealVote drops a vote that was given at another head. The signer repeats it.
func (r *Replica) receiveHealVote(from trust.SignerID, m *wire.HealVote) {
	var subject trust.Hash
	head, h := r.head(), m.Heal
	if h != nil && h.HasSubject() {
		subject = h.Rival.Hash
	}
	delete(r.heals[from], subject)
	if h == nil || len(h.Votes) != 1 || h.Votes[0].Signer != from {
		return
	}
	statement := h.Statement(head.Network, &head.Summary)
	if head.Authority().CheckVote(r.verifier, statement, h.Votes[0]) != nil {
		return
	}
	if r.heals[from] == nil || len(r.heals[from]) >= maxHealVotes {
		r.heals[from] = map[trust.Hash]healVote{}
	}
	if r.heals[from][subject] = (healVote{h, statement.Hash(), healingPoint(head)}); r.reign != nil {
		r.reign.considerSoon()
	}
}

// agreed returns a heal that a quorum has voted for and that may follow a head, or nil.
func (votes healVotes) agreed(head *trust.State) *trust.Update {
	authority, gathered, weights := head.Authority(), map[trust.Hash][]trust.Vote{}, map[trust.Hash]int{}
	for _, id := range slices.Sorted(maps.Keys(votes)) {
		at := healingPoint(head)
		if maps.DeleteFunc(votes[id], func(_ trust.Hash, v healVote) bool { return authority.Weight(id) == 0 || v.at != at }); len(votes[id]) == 0 {
			delete(votes, id)
		}
		for _, v := range slices.SortedFunc(maps.Values(votes[id]), func(a, b healVote) int { return bytes.Compare(a.statement[:], b.statement[:]) }) {
			gathered[v.statement] = append(gathered[v.statement], v.heal.Votes...)
			if weights[v.statement] += authority.Weight(id); weights[v.statement] >= authority.Quorum() {
				heal := *v.heal
				heal.Votes = gathered[v.statement]
				return &trust.Update{Kind: trust.KindHeal, Heal: &heal}
			}
		}
	}
	return nil
}

// healingDue reports whether a block is wanted even if the pool is empty. One block heals a fork,
// and more follow until the log is above the other branch, because a machine's height never falls.
func (g *reign) healingDue() bool {
	head := g.head()
	if g.loading() || g.ledger.Directory().AwaitsRecovery() {
		return false
	}
	return head.Height() < head.Overtakes() || g.heals.agreed(head) != nil || g.owesSeal()
}

// addHeal puts an agreed heal in a block. If the block begins a run, the heal waits for votes in that run.
func (g *reign) addHeal(builder *trust.Builder) {
	if u := g.heals.agreed(g.head()); u != nil && !g.loading() {
		_, _ = builder.Add(u) // a later block tries again
	}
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

// burntByRivals returns, by signer, the number below which a lost branch has burnt its tickets.
// Holds on those stay in force, and unsealed, until approvers have repeated the release.
func (g *reign) burntByRivals() map[trust.SignerID]trust.Ticket {
	burnt := map[trust.SignerID]trust.Ticket{}
	for _, rival := range g.feed.Rivals() {
		for _, id := range supersede.Unreleased(&g.head().Trail, &rival.Trail) {
			theirs, _ := rival.Authority().Find(g.head().Authority().Signers[id].SigningKey)
			burnt[id] = max(burnt[id], rival.Summary.Tickets(theirs).Burnt)
		}
	}
	return burnt
}
