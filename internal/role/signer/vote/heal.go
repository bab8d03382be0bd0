package vote

import (
	"meshlock/internal/core/supersede"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// VoteToHeal votes for the next heal of the highest rival head that needs no approvers first.
// Call it every second while the feed has rivals, since a vote counts only in its own run and epoch.
func (se *Sealer) VoteToHeal() {
	id, err := se.view.ID()
	if err != nil || !se.Sound() {
		return
	}
	log := supersede.Log{Head: se.view.Head(), Directory: se.view.Ledger.Directory(), Records: se.view.Ledger.Records()}
	var heal *trust.Heal
	for _, rival := range se.view.Feed.Rivals() {
		if heal = supersede.NextHeal(log, rival, se.view.Feed.Standing(&rival.Trail)); heal != nil {
			heal.Votes = []trust.Vote{{Signer: id, Signature: se.key.Sign(heal.Statement(log.Head.Network, &log.Head.Summary))}}
			break
		}
	}
	for _, link := range se.view.Replicas() {
		node.Send(link, &wire.HealVote{Heal: heal})
	}
}
