package ledger

import (
	"cmp"
	"slices"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
)

// Approvers revoke machines in batches, and several proposals may name one machine. A note has no room for its
// proposal, so it is matched to a batch by its list of machines.

// ProposedBatch returns the entry that would revoke a batch, if it took effect on the machines that are still in.
func ProposedBatch(targets []trust.Target, stillIn func(trust.Target) bool, approvals ...proposal.Approval) *trust.Entry {
	batch := &trust.Entry{Update: trust.Update{Targets: targets}, Outcomes: make([]trust.Outcome, len(targets))}
	for i, t := range targets {
		if !stillIn(t) {
			batch.Outcomes[i].Refusal = trust.ErrNoSuchMachine
		}
	}
	for _, approval := range approvals {
		batch.Update.Approvals = append(batch.Update.Approvals, trust.Vote{Signer: approval.Signer})
	}
	return batch
}

// Fits reports whether a note names each machine that a batch revokes, in order, and none that is not in the batch.
func Fits(note *trust.Note, batch *trust.Entry) bool {
	named := note.Machines
	for i, t := range batch.Update.Targets {
		if len(named) > 0 && named[0].Slot == t.Slot {
			named = named[1:]
		} else if batch.Outcomes[i].Refusal == 0 {
			return false
		}
	}
	return len(named) == 0
}

// A History is a network's Records. It tells which proposals were discarded.
type History struct {
	Network trust.Hash
	Records []*trust.Logged
}

// History returns the ledger's, which any goroutine may read later.
func (l *Ledger) History() History { return History{l.State().Network, l.Records()} }

// Stands reports whether a note Fits a batch, and its signer has not discarded its proposal since, up to a height.
// A blank note may have been written for this batch with the very list of a smaller proposal, so that one's discard leaves it.
func (h History) Stands(logged *trust.Logged, batch *trust.Entry, height uint64) bool {
	note := logged.Record.(*trust.Note)
	since, _ := slices.BinarySearchFunc(h.Records, logged.Height+1, func(r *trust.Logged, at uint64) int { return cmp.Compare(r.Height, at) })
	for _, r := range h.Records[since:] {
		if r.Height > height {
			break
		}
		if d, is := r.Record.(*trust.Discard); is && r.Signer == logged.Signer {
			ends := func(list []trust.Target) bool { return d.Statement == trust.RevokeStatement(h.Network, list).Hash() }
			if ends(batch.Update.Targets) || !isBlank(note) && ends(note.Machines) {
				return false
			}
		}
	}
	return Fits(note, batch)
}

// ofSmallerProposal reports whether a note fits a batch only because the batch's other machines have gone, given an earlier
// note that fits. A signer that approves a batch which has shrunk writes a blank note, and so it does before a smaller proposal's.
func ofSmallerProposal(note, said *trust.Note, batch *trust.Entry) bool {
	switch whole := len(batch.Update.Targets); {
	case said == nil || len(note.Machines) == whole:
		return false
	case isBlank(note):
		return len(said.Machines) == whole
	default:
		return len(note.Machines) < len(said.Machines) || len(note.Machines) == len(said.Machines) && isBlank(said)
	}
}

// WithoutOtherRequests takes from the sorted notes about a machine those that belong to other batches than the one which
// revoked it. They follow a note of the same signer that Stands, and do more than fill in what that left out, once the batch is sealed.
func (h History) WithoutOtherRequests(notes []*trust.Logged, revocation *trust.Entry, height uint64) []*trust.Logged {
	if len(notes) < 2 || len(revocation.Update.Approvals) == 0 {
		return notes
	}
	var kept []*trust.Logged
	fitting := map[trust.SignerID]*trust.Note{}
	for _, logged := range notes {
		note, said := logged.Record.(*trust.Note), fitting[logged.Signer]
		if h.Stands(logged, revocation, height) && !ofSmallerProposal(note, said, revocation) || said != nil && logged.Height > height && fillsIn(note, said) {
			fitting[logged.Signer] = note
		} else if said != nil {
			continue
		}
		kept = append(kept, logged)
	}
	return kept
}

func fillsIn(note, said *trust.Note) bool {
	return note.Permit == said.Permit && note.Reason == cmp.Or(said.Reason, note.Reason) && note.Actor == cmp.Or(said.Actor, note.Actor)
}

// ListMachines gives notes that were read under some subjects their lists of machines, which only the blocks have.
func (l *Ledger) ListMachines(notes []*trust.Logged, subjects ...Subject) error {
	isSubject := func(t trust.Target) bool { return slices.Contains(subjects, SubjectOf(t.Identity)) }
	for _, logged := range notes {
		all, err := l.notesIn(logged.Height)
		if err != nil {
			return err
		}
		for _, whole := range all {
			if whole.Signer == logged.Signer && slices.ContainsFunc(whole.Record.(*trust.Note).Machines, isSubject) {
				logged.Record = whole.Record
			}
		}
	}
	return nil
}

func (l *Ledger) notesIn(height uint64) (notes []trust.Logged, _ error) {
	if known, read := l.blockNotes.Load(height); read {
		return known.([]trust.Logged), nil
	}
	block, err := l.Decoded(height)
	if err != nil {
		return nil, err
	}
	for i := range block.Entries {
		if u := &block.Entries[i].Update; u.Kind == trust.KindNote {
			notes = append(notes, trust.Logged{Height: height, Signer: u.Signer, Record: u.Record})
		}
	}
	l.blockNotes.Store(height, notes)
	return notes, nil
}
