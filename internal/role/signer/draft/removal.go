package draft

import (
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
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
// so approvers repeat those that are open, unless the change releases them. And they suspend again what a thief has resumed, or still could.
func (dr *Drafter) precedeRemovals(p *proposal.Proposal, head *trust.State, change *trust.Change) error {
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
	for _, id := range removed {
		if handOver := change.Authority.HandOver(id); handOver.Stolen {
			again, err := dr.atThiefsMercy(id, handOver.CutOff.Height)
			if err != nil {
				return err
			}
			suspend = append(suspend, again...)
		}
	}
	if err := p.Revoke(revoke, trust.Motive{}); err != nil || len(suspend) == 0 {
		return err
	}
	return p.Suspend(head, suspend, trust.Motive{})
}

// atThiefsMercy returns the machines that a stolen key could resume, and those that are in because it did so after its cut-off.
func (dr *Drafter) atThiefsMercy(id trust.SignerID, cutOff uint64) (machines []trust.Credential, err error) {
	head := dr.View.Head()
	for k := range dr.View.Ledger.Credentials() {
		if head.Roster.Entry(k.Slot).Standing.Holder == roster.HeldBy(uint16(id)) && head.Authority().Active(id) != nil {
			machines = append(machines, *k)
		}
	}
	resumed, err := dr.View.ResumedBy(id, cutOff)
	return append(machines, resumed...), err
}
