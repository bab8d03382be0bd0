package vote

import (
	"fmt"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// VoteFor votes for a trust.HealOf. The vote counts until the next heal or change is sealed.
func (se *Sealer) VoteFor(heal *trust.Heal) {
	id, err := se.view.ID()
	if err != nil || !se.Sound() {
		return
	}
	head := se.view.Head()
	heal.Votes = []trust.Vote{{Signer: id, Signature: se.key.Sign(heal.Statement(head.Network, &head.Summary))}}
	for _, link := range se.view.Replicas() {
		node.Send(link, &wire.HealVote{Heal: heal})
	}
}

// checkSuspects refuses a block in which a key acts whose approved removal was overtaken.
// It refuses nothing of a leader of 0.10.0, which would only build the same block again.
func (se *Sealer) checkSuspects(block *trust.Proposal) error {
	suspects := se.view.Denials().Suspects()
	if heeds, known := se.voting.heeding[se.voting.asker]; len(suspects) == 0 || known && !heeds {
		return nil
	}
	for i := range block.Entries {
		if block.Entries[i].Update.NeedsAny(se.view.Head().Authority(), suspects) {
			return fmt.Errorf("update %d: %w", i, trust.ErrSignerSuspended)
		}
	}
	return nil
}

// NoteReplica learns whether a replica leaves suspects' updates out. One that is hijacked later cannot take that back.
func (se *Sealer) NoteReplica(replica node.Link, word *wire.Running) {
	if se.voting.heeding == nil {
		se.voting.heeding = map[trust.PublicKey]bool{}
	}
	se.voting.heeding[replica.Peer()] = se.voting.heeding[replica.Peer()] || word.Signature == wire.HeedsSuspects
}

// TellSuspects lets a leader that lacks such a removal build blocks that this signer will vote for.
func (se *Sealer) TellSuspects() {
	suspects := se.view.Denials().Suspects()
	if len(suspects) > 0 || se.suspected {
		for _, link := range se.view.Replicas() {
			link.SendFirst(wire.Encode(&wire.Suspects{Signers: suspects}))
		}
	}
	se.suspected = len(suspects) > 0
}

// checkCancels refuses a block that would call off a denial which this signer enforces. The leader gets that denial, and seals it first.
func (se *Sealer) checkCancels(block *trust.Proposal) error {
	for i := range block.Entries {
		for _, id := range se.view.Denials().Endangered(&block.Entries[i].Update) {
			if !slices.ContainsFunc(block.Entries, func(e trust.Entry) bool {
				d := e.Update.AsDenial(se.view.Head().Authority())
				return d != nil && d.ID() == id
			}) {
				return fmt.Errorf("update %d takes back an approval of a denial that is in force", i)
			}
		}
	}
	return nil
}
