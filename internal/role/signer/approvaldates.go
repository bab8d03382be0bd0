package signer

import (
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/lineage"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/role/signer/rows"
)

// An approvalDate says when this signer approved a revocation. A branch that parted
// before then cannot have discarded the approval. The zero value is before every fork.
type approvalDate struct {
	// height is a block that no branch lacks if it knew the approval.
	height uint64
	// start is the signer's nonce at the time, until a block carries that and so gives the height.
	start lineage.Nonce
	// behind says that the signer has not caught up since it gave or received the approval,
	// which may thus be later than any block that it replays.
	behind bool
}

// Code implements codec.Value.
func (d *approvalDate) Code(c *codec.Coder) {
	codec.Uint(c, &d.height)
	c.Fixed(d.start[:])
	c.Bool(&d.behind)
}

func (dk *proposalStore) loadDate(h *held) {
	if row, err := dk.disk.Get(rows.Key(datePrefix, h.digest)); err != nil || codec.Decode(row, &h.date) != nil {
		h.date = approvalDate{}
	}
}

func (dk *proposalStore) keepDate(h *held, date approvalDate) {
	if h.Kind == proposal.KindRevoke && h.date != date {
		var batch kv.Batch
		batch.Set(rows.Key(datePrefix, h.digest), codec.Encode(&date))
		dk.disk.Put(&batch)
		h.date = date
	}
}

// dateGiven follows the signer's approval.
func (s *Signer) dateGiven(h *held) {
	date := approvalDate{height: s.state().Height(), behind: !s.sealer.Ready()}
	if s.sealer.StartNonce() != nil {
		date.start = *s.sealer.StartNonce()
	}
	h.approvedIn = s.sealer.Starts()
	s.keepDate(h, date)
}

// dateReceived follows new approvals. One of them may be the signer's own, from a disk that is lost.
func (s *Signer) dateReceived(h *held, before []proposal.Approval) {
	for _, a := range h.Approvals {
		same := func(b proposal.Approval) bool { return slices.Equal(a.Signatures, b.Signatures) }
		if s.view.IsOwn(a.Signer) && !slices.ContainsFunc(before, same) {
			s.keepDate(h, approvalDate{behind: !s.sealer.Ready()})
		}
	}
}

func (dk *proposalStore) datesCaughtUp() {
	for _, h := range dk.proposals {
		dk.keepDate(h, approvalDate{height: h.date.height, start: h.date.start})
	}
}

// followBranches dates the approvals whose start a block carries, and discards those from before a branch that it supersedes.
// The signer may have been off while the others held that branch.
func (s *Signer) followBranches(height uint64, annex *trust.Annex) {
	own, _ := s.view.Number()
	var shared []*held
	for _, h := range s.proposals {
		if h.date.start != (lineage.Nonce{}) && annex.Carries(own, h.date.start) {
			s.keepDate(h, approvalDate{height: height, behind: h.date.behind})
		}
		if annex.Supersedes != nil && !h.date.behind && h.date.height < s.partedBy(height, annex.Supersedes) {
			shared = append(shared, h)
		}
	}
	if len(shared) > 0 {
		s.env.Post(func() { s.discardShared(func(h *held) bool { return slices.Contains(shared, h) }) })
	}
}

// partedBy returns a height whose block a superseded branch lacks. The log began a run at the fork,
// or one block later, so the last run that began by then is above the fork.
func (b *base) partedBy(height uint64, lost *trust.Supersession) uint64 {
	for _, stretch := range lost.Stretches {
		height = min(height, stretch.Last+1)
	}
	for _, run := range slices.Backward(b.state().Lineage().Runs) {
		if run.First <= height {
			return run.First
		}
	}
	return height
}
