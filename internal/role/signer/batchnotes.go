package signer

import (
	"slices"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
)

// Each batch of a proposal gets a note that names all its machines. Readers tell by that which proposal a note is about.

// A batchNote is what the signer has said about a batch.
type batchNote struct {
	statement
	// fits is false if the motive is only the last word about the batch's first machine.
	fits bool
}

// saidOf leaves out the machines that have gone, or that the signer has denied alone.
func (s *Signer) saidOf(batch []trust.Target) (said batchNote, err error) {
	id, _ := s.view.ID()
	denied := subjects{}
	denied.add(s.ownDenied(id))
	open := func(t trust.Target) bool { return s.view.StillIn(t) && !denied.has(t) }
	if said.machines = slices.DeleteFunc(slices.Clone(batch), func(t trust.Target) bool { return !open(t) }); len(said.machines) > 0 {
		said.motive, said.fits, err = s.notes.OnBatch(ledger.ProposedBatch(batch, open, proposal.Approval{Signer: id}), said.machines[0])
	}
	return said, err
}

// noteProposal logs the motive of a request that approves a proposal, or that repeats an approval.
func (s *Signer) noteProposal(p *proposal.Proposal, motive Motive, repeat bool) error {
	for _, batch := range p.Targets() {
		said, err := s.saidOf(batch)
		if err != nil {
			return err
		} else if len(said.machines) == 0 {
			continue
		}
		want := motive
		if repeat && (said.motive != Motive{} || s.notes.KeptSilent(said.machines[0].Identity)) { // or else a crash has lost its note
			want, _ = said.motive.Repeated(motive)
		} else if motive == (Motive{}) {
			s.notes.KeepSilent(said.machines)
		}
		spokenOf := func(t trust.Target) bool {
			latest, _ := s.notes.Latest(t.Identity) // a failure stops the signer
			return latest != Motive{}
		}
		if want == said.motive && (repeat || want == Motive{} && !slices.ContainsFunc(said.machines, spokenOf)) {
			continue
		}
		if err := s.keepOpenMotives(p, said.machines); err != nil {
			return err
		}
		if err := s.notes.Write(said.machines, want); err != nil {
			return err
		}
	}
	return nil
}

// keepOpenMotives comes before a note about a proposal's machines. Other approved batches with any of those get a note
// of their own if they have none, as when no motive was given.
func (s *Signer) keepOpenMotives(p *proposal.Proposal, machines []trust.Target) error {
	id, _ := s.view.ID()
	shared, digest := subjects{}, digestOf(p)
	shared.add(machines)
	var news statements
	for _, h := range s.proposals {
		if h.digest == digest || !h.approvedBy(id) {
			continue
		}
		for _, batch := range slices.DeleteFunc(h.Targets(), func(batch []trust.Target) bool { return !slices.ContainsFunc(batch, shared.has) }) {
			if said, err := s.saidOf(batch); err != nil {
				return err
			} else if !said.fits {
				news = append(news, said.statement)
			}
		}
	}
	return s.say(news)
}
