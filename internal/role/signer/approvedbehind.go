package signer

import (
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/stampbook"
)

// A signer on an old disk may repeat an approval that it has discarded, and approves again once it finds that.
// This file carries the operator's wish across a restart. The disk may then have been restored once more,
// so the wish holds only if the stamps show that it came after the discard.

// behindPrefix starts the rows of approvalBehind, by digest.
const behindPrefix = "SB"

// An approvalBehind is an operator's approval on a signer that had not caught up.
type approvalBehind struct {
	proposal.Proposal
	given stampbook.Moment
	known uint64
}

// Code implements codec.Value.
func (a *approvalBehind) Code(c *codec.Coder) {
	a.given.Code(c)
	codec.Uint(c, &a.known)
	a.Proposal.Code(c)
}

func (dk *proposalStore) keepApprovalBehind(h *held) {
	var batch kv.Batch
	batch.Set(rowKey(behindPrefix, h.digest), codec.Encode(&approvalBehind{h.brief().Proposal, dk.momentAt(dk.env.Now()), dk.state().Height()}))
	dk.disk.Put(&batch)
}

func (dk *proposalStore) forgetApprovalBehind(digest trust.Hash) {
	var batch kv.Batch
	batch.Delete(rowKey(behindPrefix, digest))
	dk.disk.Put(&batch)
	delete(dk.undated, digest)
}

// resumeApprovalsBehind takes up those of the last run.
func (s *Signer) resumeApprovalsBehind() error {
	approvals, err := loadRows[approvalBehind](s.disk, behindPrefix)
	if err != nil {
		return err
	}
	s.undated = map[trust.Hash]bool{}
	for _, a := range approvals {
		digest, given := digestOf(&a.Proposal), a.given.Resumed(s.env)
		s.undated[digest] = true
		s.env.Post(func() {
			s.heightAt(given, a.known, func(sealed uint64) {
				wanted := s.undated[digest] && s.discardedOnlyBy(&a.Proposal, sealed)
				s.forgetApprovalBehind(digest)
				if wanted {
					_, _ = s.Approve(&a.Proposal) // `proposal show` tells of any that stays discarded
				}
			})
		})
	}
	return nil
}

// discardedOnlyBy reports whether this signer has discarded a proposal up to a height, and never since.
func (s *Signer) discardedOnlyBy(p *proposal.Proposal, height uint64) bool {
	var statements []trust.Hash
	for _, statement := range p.Statements() {
		statements = append(statements, statement.Hash())
	}
	concerns := func(d *trust.Discard) bool { return slices.Contains(statements, d.Statement) }
	for _, l := range slices.Backward(s.ledger.Records()) {
		if d, is := l.Record.(*trust.Discard); is && s.isOwn(l.Signer) && concerns(d) {
			return l.Height <= height && !slices.ContainsFunc(s.unlogged(), concerns)
		}
	}
	return false
}
