package draft

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/role/signer/theft"
)

// change adds a change of a head's authority, after what has to be sealed before it.
func (dr *Drafter) change(p *proposal.Proposal, head *trust.State, edit *proposal.Edit, confirmed bool) error {
	current := head.Authority()
	edit.DropReplicas = slices.DeleteFunc(slices.Clone(edit.DropReplicas), dr.isRemovedReplica)
	change, err := edit.Apply(current)
	if err != nil {
		return err
	}
	change.Burn = slices.DeleteFunc(change.Burn, func(id trust.SignerID) bool { return head.Summary.Tickets(id).Halted })
	if change.Settings = edit.ApplySettings(&head.Summary); change.Settings != nil {
		if !current.HasTickets() {
			return proposal.ErrNeedsSwitch
		} else if err := change.CheckSettings(&head.Summary); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(edit.Disablements, dr.spent) {
		return errors.New("one of those secrets has been presented or replaced, so others may know it: make new ones")
	}
	var keep []trust.Target
	for i := range edit.Remove {
		if err := dr.handOver(head, &change.Authority, &edit.Remove[i], confirmed); err != nil {
			return err
		}
		keep = append(keep, edit.Remove[i].Keep...)
	}
	if change.RemovesStolen(current) {
		change.Authority.FitPolicy() // it cannot wait for a change of policy to be sealed
		if err := dr.omitOldRelease(current, change); err != nil {
			return err
		}
	}
	if proposal.ChangesNothing(current, change) && !slices.ContainsFunc(keep, dr.needsApprovers) {
		return dr.whyNothing(edit, keep)
	}
	if err := cmp.Or(current.CheckSuccessor(&change.Authority), dr.Rollout.CheckSwitch(&change.Authority)); err != nil {
		return err
	}
	left, _, err := theft.Foretell(dr.View.Ledger.Ledger, current, change)
	if dr.View.Fatal(err) != nil {
		return err
	}
	kept, err := dr.keep(change, keep, left)
	if err != nil {
		return err
	}
	if err := dr.precedeRemovals(p, head, change, left); err != nil {
		return err
	}
	return p.Add(change, kept...)
}

// needsApprovers reports whether a machine is cut off, and has tags that keep this signer from letting it back alone.
func (dr *Drafter) needsApprovers(machine trust.Target) bool {
	id, _ := dr.View.ID()
	head := dr.View.Head()
	return dr.View.IsCutOff(machine) && head.Settings().Ungranted(id, head.Roster.Entry(machine.Slot).Binding.Tags) != ""
}

// omitOldRelease lets a stolen signer's removal go ahead before the switch, if its release has nothing to end. The old rules cannot seal one.
func (dr *Drafter) omitOldRelease(current *trust.Authority, change *trust.Change) error {
	if current.HasTickets() {
		return nil
	}
	if slices.ContainsFunc(dr.View.Denials().Cases(), func(c blocklist.Case) bool { return c.Hold && slices.Contains(change.Burn, c.Signers[0]) }) {
		return fmt.Errorf("remove the signer without --release now, and `reinstate` what it has revoked after the switch; as for --release, %w", proposal.ErrNeedsSwitch)
	}
	change.Burn = nil
	return nil
}

// whyNothing is for an edit that the log has already.
func (dr *Drafter) whyNothing(edit *proposal.Edit, keep []trust.Target) error {
	if slices.ContainsFunc(keep, dr.View.IsCutOff) {
		return errors.New("the removal is sealed already, and has cut off a machine that was to be kept: let it back with `meshlock sign --again`")
	}
	var stolen []trust.SignerID
	for _, r := range edit.Remove {
		if id, err := proposal.FindSigner(dr.View.Head().Authority(), r.Signer); err == nil && r.Stolen {
			stolen = append(stolen, id)
		}
	}
	return cmp.Or(dr.Doubts.StillIn(stolen, func(t trust.Target) bool { return slices.Contains(keep, t) }), ErrNothingToDo)
}

// keep has a change vouch again for some machines that it would cut off, and returns their credentials.
func (dr *Drafter) keep(change *trust.Change, machines []trust.Target, left []theft.Leftover) (kept []trust.Credential, err error) {
	directory := dr.View.Ledger.Directory()
	if len(machines) == 0 {
		return nil, nil
	}
	machines = slices.DeleteFunc(machines, func(t trust.Target) bool { return !dr.View.StillIn(t) && directory.EverAdmitted(t.Identity) })
	if change.Revouches, err = dr.Revouches(machines, &change.Authority); err != nil {
		return nil, err
	}
	for _, l := range left { // its vouch is good, so this one only records that approvers keep it
		if id, _ := dr.View.ID(); l.Reinstated && !l.StandsIn() && slices.Contains(machines, l.Target()) && !change.Keeps(l.Target()) {
			change.Revouches = append(change.Revouches, trust.Revouch{Machine: l.Target(), Voucher: id, Vouch: dr.Key.Sign(l.VouchStatement(dr.View.Head().Network))})
		}
	}
	if len(change.Revouches) > trust.MaxItems {
		return nil, fmt.Errorf("a removal can keep %d machines, not %d: vouch for the others after it", trust.MaxItems, len(change.Revouches))
	}
	for _, r := range change.Revouches {
		kept = append(kept, *directory.Target(r.Machine))
	}
	return kept, nil
}

// spent reports whether a secret's hash must not be listed again. The lock
// would stay off, or go off as soon as anyone repeated the secret.
func (dr *Drafter) spent(hash trust.Hash) bool {
	head := dr.View.Head()
	if slices.Contains(head.Authority().Disablements, hash) {
		return slices.ContainsFunc(dr.View.Denials().All(), func(d trust.Denial) bool {
			presented, is := d.(*trust.Disablement)
			return is && presented.Secret.Hash() == hash
		})
	}
	return slices.ContainsFunc(head.Epochs, func(k trust.Checkpoint) bool { return slices.Contains(k.Summary.Authority.Disablements, hash) })
}

// isRemovedReplica reports whether the last replica that had an address or key is one no longer.
func (dr *Drafter) isRemovedReplica(name string) bool {
	head := dr.View.Head()
	for _, opening := range slices.Backward(head.Epochs) {
		for _, was := range opening.Summary.Authority.Coordinators {
			if was.Address == name || proposal.NamesKey(name, was.Key) {
				return !slices.ContainsFunc(head.Authority().Coordinators, func(k trust.Coordinator) bool { return k.Key == was.Key })
			}
		}
	}
	return false
}
