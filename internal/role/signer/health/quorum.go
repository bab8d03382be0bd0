package health

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
)

// CheckQuorum holds back a change of the votes after which the running signers could seal nothing, since no later change
// could undo that. It goes by any one replica's word, so it holds back only the seal, which the replicas
// together could withhold anyway. A removal is in force meanwhile, as a denial.
func (m *Monitor) CheckQuorum(next *trust.Authority) error {
	current := m.view.Head().Authority()
	sameVotes := !slices.ContainsFunc(slices.Concat(current.ActiveIDs(), next.ActiveIDs()), func(id trust.SignerID) bool { return next.Weight(id) != current.Weight(id) })
	if sameVotes && next.Quorum() <= current.Quorum() {
		return nil
	}
	votes, absent := 0, []string{}
	for _, id := range next.ActiveIDs() {
		if slices.ContainsFunc(m.view.Replicas(), func(replica node.Link) bool { return m.saidToVote(replica, id, next.Signers[id].SealingKey) }) {
			votes += next.Weight(id)
		} else if next.Weight(id) > 0 {
			absent = append(absent, next.Signers[id].Name)
		}
	}
	if votes >= next.Quorum() {
		return nil
	}
	if len(m.view.Replicas()) == 0 {
		return errors.New("no replica can be reached to say which signers could vote")
	}
	advice := "remove any that are lost for good"
	for _, id := range current.NewHandOvers(next) {
		if current.Weight(id) > 0 {
			advice += fmt.Sprintf("; if %s still runs, keep it running until the seal, which may need its vote", current.Signers[id].Name)
		}
	}
	return fmt.Errorf("a seal would then take %d votes, and signers with only %d could vote; it waits until more of these follow this network's log: %s; %s",
		next.Quorum(), votes, strings.Join(absent, ", "), advice)
}

// saidToVote gives one replica's word on a signer.
func (m *Monitor) saidToVote(replica node.Link, id trust.SignerID, sealingKey trust.PublicKey) bool {
	health, standby := m.replicasSay[replica], m.standby[replica]
	return health != nil && slices.Contains(health.Voters, id) || standby != nil && slices.Contains(standby.Keys, sealingKey)
}
