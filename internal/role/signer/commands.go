package signer

import (
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/startup"
)

// This file lists what an operator may ask of a signer. The part that does the work describes each command in full.

// Revoke revokes machines on the signer's own budget. Their denials leave before it returns.
func (s *Signer) Revoke(targets []trust.Target, done func(ledger.Receipt, error)) {
	s.revoker.Revoke(targets, done)
}

// RevokeFor is Revoke with a motive for the log.
func (s *Signer) RevokeFor(targets []trust.Target, motive Motive, done func(ledger.Receipt, error)) {
	s.revoker.RevokeFor(targets, motive, done)
}

// NoteGone logs the motive of a request to revoke machines that have already gone.
func (s *Signer) NoteGone(targets []trust.Target, motive Motive, done func(error)) {
	s.revoker.NoteGone(targets, motive, done)
}

// PlanRetag returns the items by which this signer could change some machines' tags alone.
func (s *Signer) PlanRetag(wanted []proposal.Tagging) ([]trust.Retag, error) {
	return s.revoker.PlanRetag(wanted)
}

// Retag changes machines' tags on this signer's budget.
func (s *Signer) Retag(wanted []proposal.Tagging, done func(ledger.Receipt, error)) {
	s.revoker.Retag(wanted, done)
}

// Draft writes a proposal and does nothing with it.
func (s *Signer) Draft(d Draft) (*proposal.Proposal, error) {
	return s.approver.Draft(d)
}

// Propose writes a proposal, approves it and sends it to the other signers.
func (s *Signer) Propose(d Draft, done func(*proposal.Proposal, error)) {
	s.approver.Propose(d, done)
}

// Review verifies a proposal and does nothing with it.
func (s *Signer) Review(p *proposal.Proposal) (Review, error) {
	return s.approver.Review(p)
}

// Approve adds this signer's approval, and then does as Import does.
func (s *Signer) Approve(p *proposal.Proposal) (Review, error) {
	return s.approver.Approve(p)
}

// Import keeps a proposal's approvals, sends them on, and submits the proposal if there are enough.
func (s *Signer) Import(p *proposal.Proposal) (Review, error) {
	return s.approver.Import(p)
}

// Submit imports a proposal that has enough approvals, and waits until it is in force.
func (s *Signer) Submit(p *proposal.Proposal, done func(ledger.Receipt, error)) {
	s.approver.Submit(p, done)
}

// Proposals lists the proposals that the log has yet to settle.
func (s *Signer) Proposals() []Review {
	return s.approver.Proposals()
}

// FindProposal returns the one proposal whose ID starts with a prefix.
func (s *Signer) FindProposal(prefix string) (*proposal.Proposal, error) {
	return s.approver.FindProposal(prefix)
}

// Proposer returns who proposed an approved revocation. Any goroutine may call it.
func (s *Signer) Proposer(revocation *trust.Update) (id trust.SignerID, known bool) {
	return s.approver.Proposer(revocation)
}

// OnAdoptedTokens marks the machines that a change would revoke because they joined on a stolen signer's tokens.
func (s *Signer) OnAdoptedTokens(p *proposal.Proposal) map[trust.Target]bool {
	return s.approver.OnAdoptedTokens(p)
}

// EarlierCutOff returns the height beyond which no time moves a signer's cut-off, if there is one.
func (s *Signer) EarlierCutOff(signer string) (height uint64, ok bool) {
	return s.approver.EarlierCutOff(signer)
}

// PlanDiscard returns the records that would take this signer's approval of a proposal back.
func (s *Signer) PlanDiscard(p *proposal.Proposal) ([]trust.Discard, error) {
	return s.approver.PlanDiscard(p)
}

// CommitDiscard carries out a plan of PlanDiscard.
func (s *Signer) CommitDiscard(p *proposal.Proposal, plan []trust.Discard) error {
	return s.approver.CommitDiscard(p, plan)
}

// AwaitDiscards calls done once every discard that this signer has made is in the log, and saved.
func (s *Signer) AwaitDiscards(done func(error)) {
	s.approver.AwaitDiscards(done)
}

// Revouch vouches again for machines that are cut off.
func (s *Signer) Revouch(targets []trust.Target, done func(ledger.Receipt, error)) {
	s.approver.Revouch(targets, done)
}

// ConfirmHead calls done once the head holds every block that was sealed before the call.
func (s *Signer) ConfirmHead(patience time.Duration, done func(error)) {
	s.sealer.ConfirmHead(patience, done)
}

// AwaitSaved calls done once a majority of replicas has stored the ledger up to a height.
func (s *Signer) AwaitSaved(height uint64, done func(error)) { s.outbox.AwaitSaved(height, done) }

// MayLack says why the signer may lack blocks, if it has cause to think so.
func (s *Signer) MayLack() string { return s.sealer.MayLack() }

// Survey asks machines in every depot for their heads.
func (s *Signer) Survey(done func(startup.Survey)) { s.sealer.Survey(done) }

// EndWait lets the signer go on without the machines' answers, until it next starts.
func (s *Signer) EndWait() { s.sealer.EndWait() }
