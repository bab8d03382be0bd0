package draft

import (
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/role/signer/theft"
)

// handOver removes a signer from next, with this signer as its successor. For one
// that is already removed, it corrects the cut-off if that is to differ.
func (dr *Drafter) handOver(head *trust.State, next *trust.Authority, r *proposal.Removal, confirmed bool) error {
	successor, err := dr.View.ID()
	if err != nil {
		return err
	}
	id, err := proposal.FindSigner(head.Authority(), r.Signer)
	if err != nil {
		return err
	}
	if id == successor {
		return errors.New("a signer cannot be its own heir: propose its removal on another signer")
	}
	removed := &next.Signers[id]
	if removed.HandOver != nil && !r.Stolen {
		return nil
	}
	cutOff, err := dr.cutOffFor(id, r, confirmed)
	if err != nil {
		return err
	}
	// A cut-off from before a recovery has no hash.
	if old := removed.HandOver; old != nil && old.Stolen && (old.CutOff == cutOff || old.CutOff.Height == cutOff.Height && cutOff.Height < head.Summary.Recovered()) {
		return nil
	}
	h := &trust.HandOver{Successor: successor, CutOff: cutOff, Stolen: r.Stolen}
	h.Signature = dr.Key.Sign(h.Statement(head.Network, removed.SigningKey))
	removed.HandOver = h
	return nil
}

// precedeRemovals adds what must be sealed before a change removes some signers. The log takes no hold of a removed key,
// so approvers repeat those that are open, unless the change releases them. And they shut out the machines that a thief has let in, or could still resume.
func (dr *Drafter) precedeRemovals(p *proposal.Proposal, head *trust.State, change *trust.Change, left []theft.Leftover) error {
	removed := head.Authority().NewHandOvers(&change.Authority)
	if len(removed) == 0 || !head.Authority().HasTickets() {
		return nil
	}
	var revoke, suspend []trust.Credential
	for _, c := range dr.View.Denials().Cases() {
		k := dr.View.Ledger.Directory().Ref(c.Machine)
		switch {
		case k == nil || !c.Hold || c.Fate != blocklist.Pending || !slices.Contains(removed, c.Signers[0]) || slices.Contains(change.Burn, c.Signers[0]):
		case c.Suspend:
			suspend = append(suspend, *k)
		case change.Keeps(k.Target()):
			return fmt.Errorf("%q is to be kept, but a denial blocks it and it would be revoked: add --release, or leave it out", k.Name)
		default:
			revoke = append(revoke, *k)
		}
	}
	for _, l := range left {
		switch out := l.Resumed || l.Reinstated && !change.Keeps(l.Target()); {
		case out && head.Settings().OldAgentsEnded:
			suspend = append(suspend, *l.Credential)
		case out:
			revoke = append(revoke, *l.Credential)
		}
	}
	for k := range dr.View.Ledger.Credentials() {
		holder, single := dr.View.Head().Roster.Entry(k.Slot).Standing.Holder.Signer()
		if id := trust.SignerID(holder); single && slices.Contains(removed, id) && change.Authority.HandOver(id).Stolen && dr.View.Head().Authority().Active(id) != nil {
			suspend = append(suspend, *k)
		}
	}
	if err := p.Revoke(revoke, trust.Motive{}); err != nil || len(suspend) == 0 {
		return err
	}
	return p.Suspend(head, suspend, trust.Motive{})
}
