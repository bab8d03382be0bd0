package approve

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/mail"
	"meshlock/internal/role/signer/retry"
	"meshlock/internal/role/signer/view"
)

const (
	// Each proposal is charged to a signer that approved it, so a stolen signer
	// can crowd out only its own.
	MaxCharged         = 256
	maxChargedMachines = 100_000
)

// A held proposal is verified, and has at least one approval unless it is discarded.
type held struct {
	proposal.Proposal
	// digest covers all that is signed. The proposal's ID is only a short form.
	digest  trust.Hash
	order   uint64
	charged trust.SignerID
	// proposed says that it came with the charged signer's approval alone, during this run.
	proposed bool
	// discarded keeps a proposal from coming back by mail.
	discarded bool
	// approvedBehind says that the operator approved it in this run before the signer had caught up. An old
	// disk may then have repeated an approval that was discarded, so the signer approves again if it finds that.
	approvedBehind bool

	enactment
}

// Code implements codec.Value.
func (h *held) Code(c *codec.Coder) {
	codec.Uint(c, &h.order)
	codec.Uint(c, &h.charged)
	c.Bool(&h.discarded)
	h.Proposal.Code(c)
}

// brief returns a copy whose proof is only the genesis, to store or mail. Every
// signer has the rest in its log, unless that is to be recovered.
func brief(p proposal.Proposal) proposal.Proposal {
	if !p.Recovers() {
		p.Proof = p.Proof[:1]
	}
	return p
}

func (h *held) copy() *proposal.Proposal {
	p := h.Proposal
	p.Approvals = slices.Clone(p.Approvals)
	return &p
}

// hasNews reports whether a copy of a proposal has an approval that another copy lacks.
func (h *held) hasNews(known *held) bool {
	return slices.ContainsFunc(h.Approvals, func(a proposal.Approval) bool {
		return !slices.ContainsFunc(known.Approvals, func(b proposal.Approval) bool {
			return a.Signer == b.Signer && slices.Equal(a.Signatures, b.Signatures)
		})
	})
}

func (h *held) abandoned() bool { return len(h.Approvals) == 0 && !h.discarded }

// removes reports whether the proposal, unless discarded, has a signer removed.
func (h *held) removes(id trust.SignerID) bool {
	return !h.discarded && h.HandOver(id) != nil
}

// rebase puts a proposal under the authority whose approvals count: a change's
// predecessor, and for the others the current one.
func (h *held) rebase(state *trust.State) {
	if h.Recovers() {
		return
	}
	h.Proof = state.Epochs
	if h.Kind == proposal.KindChange {
		h.Proof = h.Proof[:min(len(h.Proof), int(h.Change.Authority.Epoch))]
	}
	h.Approvals = slices.DeleteFunc(slices.Clone(h.Approvals), func(a proposal.Approval) bool { return h.Authority().Active(a.Signer) == nil })
}

func (ap *Approver) loadProposals() (err error) {
	ap.arrivals, ap.renewals.verified = map[trust.SignerID][]wire.Holding{}, map[trust.Revouch]bool{}
	if ap.proposals, err = view.LoadRows[held](ap.view.Ledger.Disk, proposalPrefix); err != nil {
		return err
	}
	slices.SortFunc(ap.proposals, func(a, b *held) int { return cmp.Compare(a.order, b.order) })
	for _, h := range ap.proposals {
		h.rebase(ap.view.Head())
		h.digest = h.Digest()
		ap.adoptOldDiscard(h)
	}
	ap.proposals = slices.DeleteFunc(ap.proposals, (*held).abandoned)
	ap.env.Post(ap.Settle)
	ap.discountHeld()
	return nil
}

func (ap *Approver) findHeld(digest trust.Hash) *held {
	if i := slices.IndexFunc(ap.proposals, func(h *held) bool { return h.digest == digest }); i >= 0 {
		return ap.proposals[i]
	}
	return nil
}

// verify checks a proposal against the signer's own log, not the proof that it
// carries. It returns a copy with all known approvals, and the one held, if any.
func (ap *Approver) verify(p *proposal.Proposal) (merged, known *held, err error) {
	state := ap.view.Head()
	switch {
	case p == nil || len(p.Proof) == 0 || p.Kind == proposal.KindChange && (p.Change == nil || p.Change.Authority.Epoch == 0):
		return nil, nil, trust.ErrMalformed
	case p.Network() != state.Network:
		return nil, nil, fmt.Errorf("the proposal %w", trust.ErrWrongNetwork)
	case p.Recovers():
		return ap.verifyRecovery(p)
	case p.Authority().Epoch > state.Authority().Epoch, p.Kind == proposal.KindChange && p.Change.Authority.Epoch > state.Authority().Epoch+1:
		return nil, nil, retry.ErrBehind
	}
	merged = &held{Proposal: *p, digest: p.Digest()}
	merged.rebase(state)
	if known = ap.findHeld(merged.digest); known == nil {
		return merged, nil, cmp.Or(ap.checkNames(p), merged.VerifyContent(ap.view.Verifier))
	}
	offered, statements := merged.Approvals, known.Statements()
	merged.Proposal = *known.copy()
	for _, a := range offered {
		// Another approval by the same signer is a later one, whose predecessor's discard is on its way, or one that is known to be discarded.
		at := slices.Index(merged.Approvers(), a.Signer)
		if at >= 0 && (known.Missing() == 0 || slices.Equal(merged.Approvals[at].Signatures, a.Signatures) || ap.takenBack(known, statements, a)) {
			continue
		}
		approver := merged.Authority().Active(a.Signer)
		if approver == nil || !slices.EqualFunc(statements, a.Signatures, func(statement trust.Statement, signature trust.Signature) bool {
			return ap.view.Verifier.Verify(approver.SigningKey, statement, signature)
		}) {
			return nil, nil, fmt.Errorf("the approval of signer %d: %w", a.Signer, trust.ErrBadSignature)
		}
		merged.Approvals = append(slices.DeleteFunc(merged.Approvals, func(other proposal.Approval) bool { return other.Signer == a.Signer }), a)
	}
	slices.SortFunc(merged.Approvals, func(a, b proposal.Approval) int { return cmp.Compare(a.Signer, b.Signer) })
	return merged, known, nil
}

// checkNames compares the names and addresses that approvers will read with the log's. A
// stolen signer can sign any name for any machine.
func (ap *Approver) checkNames(p *proposal.Proposal) error {
	for i := range p.Machines {
		shown := &p.Machines[i]
		if k := ap.view.Ledger.Directory().ByIdentity(shown.Identity); k != nil && k.Subject != shown.Subject && !k.StandsIn() {
			return fmt.Errorf("the proposal calls machine %q of depot %q by another name", k.Name, k.Depot)
		}
		if k := ap.view.Ledger.Directory().Meant(shown.Target()); k != nil && shown.Name != "" && k.Host() != shown.Host() {
			return fmt.Errorf("the proposal gives the machine at %s another mesh address", k.MeshAddress())
		}
	}
	return nil
}

// Approve adds this signer's approval, and then does as Import does.
func (ap *Approver) Approve(p *proposal.Proposal) (Review, error) {
	h, err := ap.take(p, true)
	if err != nil {
		return Review{}, err
	}
	h.approvedBehind = !ap.view.Ready()
	return ap.review(h), nil
}

// ApproveUnasked approves a proposal, unless this signer has done so or has discarded it.
func (ap *Approver) ApproveUnasked(p *proposal.Proposal) error {
	id, err := ap.view.ID()
	if h := ap.findHeld(p.Digest()); err != nil || slices.Contains(ap.retractors(&held{Proposal: *p, digest: p.Digest()}), id) || h != nil && h.discarded {
		return err
	}
	return ap.approveAfresh(p)
}

// approveAfresh is ApproveUnasked for a cause that is newer than any discard.
func (ap *Approver) approveAfresh(p *proposal.Proposal) error {
	id, err := ap.view.ID()
	if h := ap.findHeld(p.Digest()); err == nil && (h == nil || h.discarded || !h.ApprovedBy(id)) {
		if _, err = ap.take(p, true); err == nil {
			ap.env.Log().Warn("approved a proposal for what is already enforced", "proposal", p.ID())
		}
	}
	return err
}

// Import keeps a proposal's approvals and sends them to the other signers. If
// there are enough, it submits the proposal.
func (ap *Approver) Import(p *proposal.Proposal) (Review, error) {
	h, err := ap.take(p, false)
	if err != nil {
		return Review{}, err
	}
	return ap.review(h), nil
}

// Submit imports a proposal that has enough approvals, and waits until it is in
// force. Repeating it gives the first receipt.
func (ap *Approver) Submit(p *proposal.Proposal, done func(ledger.Receipt, error)) {
	h, err := ap.take(p, false)
	switch {
	case err != nil:
		done(ledger.Receipt{}, err)
	case ap.settled(h):
		done(ap.outcome(h))
	case h.Missing() > 0:
		done(ledger.Receipt{}, fmt.Errorf("%w: %d more must", trust.ErrTooFewApprovals, h.Missing()))
	default:
		h.waiters = retry.Add(h.waiters, done)
	}
}

// take is an operator's hand on a proposal.
func (ap *Approver) take(p *proposal.Proposal, approve bool) (*held, error) {
	merged, known, err := ap.verifyCounted(p)
	if err != nil {
		return nil, err
	}
	if ap.settled(merged) {
		_, err := ap.outcome(merged)
		return merged, err
	}
	if err := ap.problem(merged); err != nil {
		return nil, err
	}
	if approve {
		if ap.leavesOutNames(merged) {
			ap.incomplete = merged.Change
			return nil, ErrNamesLeftOut
		}
		if err := ap.addOwnApproval(merged); err != nil {
			return nil, err
		}
	}
	if len(merged.Approvals) == 0 && len(ap.retractors(merged)) > 0 {
		return merged, nil // its review says why there is nothing to keep
	} else if len(merged.Approvals) == 0 {
		return nil, fmt.Errorf("%w: nobody has yet", trust.ErrTooFewApprovals)
	}
	if known == nil && ap.overCharged(merged, false) {
		return nil, fmt.Errorf("%w: too many of one signer's proposals are open, so settle or discard some", retry.ErrBusy)
	}
	changed := known == nil || known.discarded || merged.hasNews(known)
	h := ap.hold(merged, known)
	h.discarded = false
	if h.EndsWait() {
		ap.backed = h.digest
	}
	ap.env.Post(ap.cfg.FollowRecovery)
	if h.Change != nil && h.Missing() == 0 && len(ap.view.Denials().Removals()) > 0 {
		ap.env.Post(ap.RenewRemovals) // it may be waiting for one
	}
	enactErr := ap.enact(h)
	if changed && slices.Contains(ap.proposals, h) {
		ap.saveProposal(h)
	}
	if changed || h.Kind == proposal.KindChange {
		if m := Mailable(&h.Proposal); m != nil {
			ap.mail.Broadcast(m)
		}
	}
	return h, enactErr
}

// hold adds a verified proposal to those held, or its approvals to the known copy.
func (ap *Approver) hold(merged, known *held) *held {
	if known != nil {
		known.Approvals = merged.Approvals
		return known
	}
	merged.charged, merged.proposed = merged.Approvals[0].Signer, len(merged.Approvals) == 1 && len(ap.retractors(merged)) == 0
	for ap.overCharged(merged, true) {
		own := slices.DeleteFunc(slices.Clone(ap.proposals), func(h *held) bool { return h.charged != merged.charged })
		ap.drop(own[max(0, slices.IndexFunc(own, func(h *held) bool { return h.discarded }))], ledger.Receipt{}, retry.ErrBusy)
	}
	if n := len(ap.proposals); n > 0 {
		merged.order = ap.proposals[n-1].order + 1
	}
	ap.proposals = append(ap.proposals, merged)
	return merged
}

// overCharged reports whether a new proposal would take its first approver over a limit.
func (ap *Approver) overCharged(fresh *held, withDiscarded bool) bool {
	count, machines := 0, 0
	for _, h := range ap.proposals {
		if h.charged == fresh.Approvals[0].Signer && (withDiscarded || !h.discarded) {
			count, machines = count+1, machines+len(h.Machines)
		}
	}
	return count >= MaxCharged || count > 0 && machines+len(fresh.Machines) > maxChargedMachines
}

func (ap *Approver) saveProposal(h *held) {
	var batch kv.Batch
	stored := *h
	stored.Proposal = brief(h.Proposal)
	batch.Set(rowKey(proposalPrefix, h.digest), codec.Encode(&stored))
	h.putProposer(&batch)
	ap.view.Ledger.Disk.Put(&batch)
	ap.NameGuests(ap.mail.Links()...)
}

// drop forgets a proposal. If a crash undoes that, it is dropped again.
func (ap *Approver) drop(h *held, receipt ledger.Receipt, err error) {
	ap.proposals = slices.DeleteFunc(ap.proposals, func(other *held) bool { return other == h })
	ap.NameGuests(ap.mail.Links()...)
	var batch kv.Batch
	batch.Delete(rowKey(proposalPrefix, h.digest))
	if !ap.settled(h) {
		h.deleteProposer(&batch)
	}
	ap.view.Ledger.Disk.Put(&batch)
	h.end(receipt, err)
}

// Mailable returns the message that carries a proposal, or nil for one so large that it must travel as a file.
func Mailable(p *proposal.Proposal) *wire.Proposed {
	m := &wire.Proposed{Proposal: brief(*p)}
	if len(codec.Encode(m)) > wire.MaxProposed {
		return nil
	}
	return m
}

// ReceiveProposal takes a proposal, or more approvals of one, from another signer's mail.
func (ap *Approver) ReceiveProposal(p *proposal.Proposal) {
	if len(p.Approvals) == 0 {
		return
	}
	merged, known, err := ap.verify(p)
	if err != nil {
		return
	}
	// A sender that has all the approvals is submitting it.
	complete := len(p.Approvals) >= merged.Authority().Approvals() && merged.irrevocable()
	if !complete && (known == nil || !known.irrevocable()) {
		ap.discount(merged)
	}
	if len(merged.Approvals) == 0 || ap.settled(merged) {
		return
	}
	if known == nil || merged.hasNews(known) {
		// An approval of its own that it lacks was given on a disk that is lost, after the discard that this disk remembers.
		own, _ := ap.view.Number()
		approvedSince := known != nil && merged.Missing() > 0 && merged.ApprovedBy(own) && !known.ApprovedBy(own)
		h := ap.hold(merged, known)
		h.discarded = h.discarded && !approvedSince
		ap.saveProposal(h)
		ap.standBy(h)
		ap.cfg.FollowRecovery()
		if len(ap.view.Denials().Removals()) > 0 {
			ap.env.Post(ap.RenewRemovals)
		}
	}
	// The promise to stop vouching must outlast a crash, so it waits for the disk.
	if merged.Kind == proposal.KindChange && errors.Is(ap.MayVouch(), ErrStopped) {
		ap.view.Ledger.Disk.Then("drained", func() {
			ap.owesDrained = true
			ap.CheckDrains()
		})
	}
}

// Holdings tells other signers which proposals and approvals this signer has. They answer the nonce to show that they run.
func (ap *Approver) Holdings(nonce trust.Hash) *wire.Holdings {
	m := wire.Holdings{Nonce: nonce}
	for _, h := range ap.proposals[:min(len(ap.proposals), wire.MaxHoldings)] {
		m.Held = append(m.Held, wire.Holding{ID: h.digest, Approvers: h.Approvers()})
	}
	return &m
}

// SendMissing sends another signer the proposals of which it lacks an approval.
func (ap *Approver) SendMissing(via node.Link, to trust.PublicKey, m *wire.Holdings) {
	sender, _ := ap.view.Head().Authority().Find(to)
	ap.arrivals[sender] = m.Held
	theirs := map[trust.Hash][]trust.SignerID{}
	for _, holding := range m.Held {
		theirs[holding.ID] = holding.Approvers
	}
	for _, h := range ap.proposals {
		lacking := slices.ContainsFunc(h.Approvers(), func(id trust.SignerID) bool { return !slices.Contains(theirs[h.digest], id) })
		if !lacking || h.discarded || !mail.HasRoom(via) {
			continue
		}
		if m := Mailable(&h.Proposal); m != nil {
			ap.mail.Send(via, to, m)
		}
	}
}
