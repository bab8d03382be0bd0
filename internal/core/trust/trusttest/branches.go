package trusttest

import (
	"meshlock/internal/core/lineage"
	"meshlock/internal/core/trust"
)

// Starts returns the starts of some signers, with nonces that follow from a name.
func (n *Network) Starts(name string, signers ...trust.SignerID) (starts []trust.Start) {
	run := n.State.Summary.Extension.Lineage.Current()
	for _, id := range signers {
		start := trust.Start{Vote: trust.Vote{Signer: id}}
		copy(start.Nonce[:], name)
		start.Signature = n.Signers[id].Sealing.Sign(trust.StartStatement(n.ID, run, start.Nonce))
		starts = append(starts, start)
	}
	return starts
}

// BeginRun adds a block that begins a run, as the first one does after every signer has started.
// Networks of one seed part here if their names differ.
func (n *Network) BeginRun(name string, updates ...trust.Update) trust.Applied {
	return n.CommitWith(trust.Annex{Starts: n.Starts(name, n.State.Authority().ActiveIDs()...)}, updates...)
}

// VoteFor returns the update of a heal that a quorum has voted for at the head.
func (n *Network) VoteFor(h *trust.Heal) trust.Update {
	h.Votes = n.Quorum(h.Statement(n.ID, &n.State.Summary))
	return trust.Update{Kind: trust.KindHeal, Heal: h}
}

// Supersede adds a block that supersedes a rival head, and empty blocks until the log is above that head.
func (n *Network) Supersede(rival *trust.State) {
	live, lost := n.State.Lineage(), rival.Lineage()
	final := &trust.Healing{Stretches: lineage.Unsuperseded(live, lost)}
	if lineage.Rivals(live, lost) {
		final.Shared = lineage.Shared(live, lost)
	}
	if n.State.Authority().HasTickets() {
		n.Commit(n.VoteFor(&trust.Heal{Rival: rival.Head(), Final: final}))
	} else {
		s := &trust.Supersession{Stretches: final.Stretches}
		s.Votes = n.Quorum(s.Statement(n.ID, live.Current()))
		n.CommitWith(trust.Annex{Supersedes: s})
	}
	for n.State.Height() <= rival.Height() {
		n.Commit()
	}
}
