// Package notes reads the reasons of revocations that were sealed under version 3 of the rules.
//
// A reason was then a trust.Note, sealed apart from its revocation, before or after it. Several signers
// and several requests may have noted one machine, so this package picks the note that explains a revocation.
package notes

import (
	"cmp"
	"slices"

	"meshlock/internal/core/trust"
)

// A Subject is the start of an identity, by which notes about one machine are found. The rest of a
// stand-in's identity changes with each recovery. A stand-in whose entry has a binding shares it with its machine.
type Subject [8]byte

// SubjectOf returns the Subject of an identity.
func SubjectOf(identity trust.PublicKey) Subject { return Subject(identity[:]) }

// SubjectsOf returns all under which a revoked machine may have been noted: its own, the one by which its
// revocation named it, and that of a stand-in without a binding.
func SubjectsOf(k *trust.Credential, revocation *trust.Update) []Subject {
	fingerprint := k.Fingerprint()
	subjects := []Subject{SubjectOf(k.Identity), Subject(fingerprint[:])}
	for _, t := range revocation.Targets {
		if t.Slot == k.Slot && !slices.Contains(subjects, SubjectOf(t.Identity)) && t.MayName(k.Target()) {
			subjects = append(subjects, SubjectOf(t.Identity))
		}
	}
	return subjects
}

// OnMachine is what a log has about one machine.
type OnMachine struct {
	Network trust.Hash
	// Notes need their lists of machines only if there are several, and approvers revoked the machine.
	Notes []*trust.Logged
	// Records are in the log's order, and include its discards.
	Records []*trust.Logged
}

// Explain returns the latest word of a signer that decided the machine's revocation at a height, and that of
// any other signer which was asked once it was sealed. Either may be nil.
func (m OnMachine) Explain(revocation *trust.Entry, height uint64) (cause, later *trust.Logged) {
	notes := slices.SortedStableFunc(slices.Values(m.Notes), func(a, b *trust.Logged) int {
		return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(a.Signer, b.Signer))
	})
	if len(notes) > 1 && len(revocation.Update.Approvals) > 0 {
		notes = m.withoutOtherRequests(notes, revocation, height)
	}
	decided := func(n *trust.Logged) bool {
		u := &revocation.Update
		return len(u.Approvals) == 0 && u.Signer == n.Signer || slices.ContainsFunc(u.Approvals, func(v trust.Vote) bool { return v.Signer == n.Signer })
	}
	return lastWord(notes, decided), lastWord(notes, func(n *trust.Logged) bool { return n.Height >= height && !decided(n) })
}

// Requested reports whether a signer had been asked to revoke a machine that left at a height.
// A discard names no machines, so any that a note's signer made before then is taken to have ended that request.
func (m OnMachine) Requested(left uint64) bool {
	return slices.ContainsFunc(m.Notes, func(note *trust.Logged) bool {
		return !slices.ContainsFunc(m.Records, func(r *trust.Logged) bool {
			_, isDiscard := r.Record.(*trust.Discard)
			return isDiscard && r.Signer == note.Signer && note.Height <= r.Height && r.Height < left
		})
	})
}

// lastWord returns the latest of the wanted notes that says something. A blank note takes back only its own signer's words.
func lastWord(notes []*trust.Logged, wanted func(*trust.Logged) bool) *trust.Logged {
	var blanked []trust.SignerID
	for _, logged := range slices.Backward(notes) {
		if isBlank(logged.Record.(*trust.Note)) {
			blanked = append(blanked, logged.Signer)
		} else if wanted(logged) && !slices.Contains(blanked, logged.Signer) {
			return logged
		}
	}
	return nil
}

func isBlank(n *trust.Note) bool {
	return n.Reason == "" && n.Actor == "" && n.Permit == trust.PublicKey{}
}

// withoutOtherRequests drops the notes that belong to other proposals than the batch which revoked the machine.
// They follow a note of the same signer that stands, and do more than fill in what that left out, once the batch is sealed.
func (m OnMachine) withoutOtherRequests(notes []*trust.Logged, batch *trust.Entry, height uint64) (kept []*trust.Logged) {
	fitting := map[trust.SignerID]*trust.Note{}
	for _, logged := range notes {
		note, said := logged.Record.(*trust.Note), fitting[logged.Signer]
		if m.stands(logged, batch, height) && !ofSmallerProposal(note, said, batch) || said != nil && logged.Height > height && fillsIn(note, said) {
			fitting[logged.Signer] = note
		} else if said != nil {
			continue
		}
		kept = append(kept, logged)
	}
	return kept
}

// stands reports whether a note fits a batch, and its signer has not discarded its proposal since, up to a height.
// A blank note may have been written for this batch with the very list of a smaller proposal, so that one's discard leaves it.
func (m OnMachine) stands(logged *trust.Logged, batch *trust.Entry, height uint64) bool {
	note := logged.Record.(*trust.Note)
	since, _ := slices.BinarySearchFunc(m.Records, logged.Height+1, func(r *trust.Logged, at uint64) int { return cmp.Compare(r.Height, at) })
	for _, r := range m.Records[since:] {
		if r.Height > height {
			break
		}
		if d, is := r.Record.(*trust.Discard); is && r.Signer == logged.Signer {
			ends := func(list []trust.Target) bool { return d.Statement == trust.RevokeStatement(m.Network, list).Hash() }
			if ends(batch.Update.Targets) || !isBlank(note) && ends(note.Machines) {
				return false
			}
		}
	}
	return fits(note, batch)
}

// fits reports whether a note names each machine that a batch revokes, in order, and none that is not in the batch.
func fits(note *trust.Note, batch *trust.Entry) bool {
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

// ofSmallerProposal reports whether a note fits a batch only because the batch's other machines have gone, given an earlier
// note that fits. A signer that approved a batch which had shrunk wrote a blank note, and so it did before a smaller proposal's.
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

func fillsIn(note, said *trust.Note) bool {
	return note.Permit == said.Permit && note.Reason == cmp.Or(said.Reason, note.Reason) && note.Actor == cmp.Or(said.Actor, note.Actor)
}
