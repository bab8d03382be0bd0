package signer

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
	"meshlock/internal/role/signer/rows"
)

const (
	// Each proposal is charged to a signer that approved it, so a stolen signer
	// can crowd out only its own.
	maxCharged         = 256
	maxChargedMachines = 100_000
)

// A proposal store holds the open proposals and their approvals.
type proposalStore struct {
	*base
	proposals []*held // oldest first
	// concluded are the latest proposals that the log settled, kept so that their IDs can still be asked about.
	concluded []*held
	discards  discards
	// arrivals holds the order in which proposals came to each other signer, as it last said.
	arrivals map[trust.SignerID][]wire.Holding
	renewals renewals
	doubts   map[trust.Target]doubt
}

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
	// approvedIn is the number of the start or pause after which this signer last approved it, or 0 if that was in another process.
	approvedIn int
	date       approvalDate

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
func (h *held) brief() *held {
	short := *h
	if !h.Recovers() {
		short.Proof = h.Proof[:1]
	}
	return &short
}

func digestOf(p *proposal.Proposal) trust.Hash { return p.Digest() }

func (h *held) copy() *proposal.Proposal {
	p := h.Proposal
	p.Approvals = slices.Clone(p.Approvals)
	return &p
}

func (h *held) approvers() []trust.SignerID {
	ids := make([]trust.SignerID, len(h.Approvals))
	for i, a := range h.Approvals {
		ids[i] = a.Signer
	}
	return ids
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
	return !h.discarded && handOverIn(&h.Proposal, id) != nil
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

// dropPardons deletes the proposals of a kind that 0.5.0 had. A pardon with all its approvals was
// a notice at once, so these have lifted nothing.
func (dk *proposalStore) dropPardons() error {
	var batch kv.Batch
	err := dk.disk.Scan([]byte(proposalPrefix), kv.PrefixEnd([]byte(proposalPrefix)), func(key, row []byte) bool {
		const pardon, laterPardon = 3, 4
		var h held
		if _ = codec.Decode(row, &h); h.Kind == pardon || h.Kind == laterPardon {
			batch.Delete(slices.Clone(key))
		}
		return true
	})
	dk.disk.Put(&batch)
	return err
}

func (s *Signer) loadProposals() (err error) {
	s.arrivals, s.renewals.verified = map[trust.SignerID][]wire.Holding{}, map[trust.Revouch]bool{}
	if s.proposals, err = rows.Load[held](s.disk, proposalPrefix); err != nil {
		return err
	}
	slices.SortFunc(s.proposals, func(a, b *held) int { return cmp.Compare(a.order, b.order) })
	for _, h := range s.proposals {
		h.rebase(s.state())
		h.digest = digestOf(&h.Proposal)
		s.loadDate(h)
		s.adoptOldDiscard(h)
	}
	s.proposals = slices.DeleteFunc(s.proposals, (*held).abandoned)
	s.env.Post(s.settleProposals)
	s.discountHeld()
	return s.loadDoubts()
}

func (dk *proposalStore) findHeld(digest trust.Hash) *held {
	if i := slices.IndexFunc(dk.proposals, func(h *held) bool { return h.digest == digest }); i >= 0 {
		return dk.proposals[i]
	}
	return nil
}

// verify checks a proposal against the signer's own log, not the proof that it
// carries. It returns a copy with all known approvals, and the one held, if any.
func (s *Signer) verify(p *proposal.Proposal) (merged, known *held, err error) {
	state := s.state()
	switch {
	case p == nil || len(p.Proof) == 0 || p.Kind == proposal.KindChange && (p.Change == nil || p.Change.Authority.Epoch == 0):
		return nil, nil, trust.ErrMalformed
	case p.Network() != state.Network:
		return nil, nil, fmt.Errorf("the proposal %w", trust.ErrWrongNetwork)
	case p.Recovers():
		return s.verifyRecovery(p)
	case p.Authority().Epoch > state.Authority().Epoch, p.Kind == proposal.KindChange && p.Change.Authority.Epoch > state.Authority().Epoch+1:
		return nil, nil, ErrBehind
	}
	merged = &held{Proposal: *p, digest: digestOf(p)}
	merged.rebase(state)
	if known = s.findHeld(merged.digest); known == nil {
		return merged, nil, cmp.Or(s.checkNames(p), merged.VerifyContent(s.verifier))
	}
	offered, statements := merged.Approvals, known.Statements()
	merged.Proposal = *known.copy()
	for _, a := range offered {
		// Another approval by the same signer is a later one, whose predecessor's discard is on its way, or one that is known to be discarded.
		at := slices.Index(merged.approvers(), a.Signer)
		if at >= 0 && (known.Missing() == 0 || slices.Equal(merged.Approvals[at].Signatures, a.Signatures) || s.takenBack(known, statements, a)) {
			continue
		}
		approver := merged.Authority().Active(a.Signer)
		if approver == nil || !slices.EqualFunc(statements, a.Signatures, func(statement trust.Statement, signature trust.Signature) bool {
			return s.verifier.Verify(approver.SigningKey, statement, signature)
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
func (dk *proposalStore) checkNames(p *proposal.Proposal) error {
	for i := range p.Machines {
		shown := &p.Machines[i]
		if k := dk.ledger.Directory().ByIdentity(shown.Identity); k != nil && k.Subject != shown.Subject && !k.StandsIn() {
			return fmt.Errorf("the proposal calls machine %q of depot %q by another name", k.Name, k.Depot)
		}
		if k := dk.ledger.Directory().Meant(shown.Target()); k != nil && shown.Name != "" && k.Host() != shown.Host() {
			return fmt.Errorf("the proposal gives the machine at %s another mesh address", k.MeshAddress())
		}
	}
	return nil
}

// Approve adds this signer's approval, and then does as Import does.
func (s *Signer) Approve(p *proposal.Proposal) (Review, error) {
	h, err := s.takeAsked(p, true)
	if err != nil {
		return Review{}, err
	}
	h.approvedBehind = !s.sealer.Ready()
	return s.review(h), nil
}

// approveUnasked approves a proposal, unless this signer has done so or has discarded it.
func (s *Signer) approveUnasked(p *proposal.Proposal) error {
	id, err := s.view.ID()
	known := s.findHeld(digestOf(p))
	if err != nil || known != nil && (known.discarded || known.approvedBy(id)) || slices.Contains(s.retractors(&held{Proposal: *p, digest: digestOf(p)}), id) {
		return err
	}
	if _, err = s.take(p, true); err == nil {
		s.env.Log().Warn("approved a proposal for what is already enforced", "proposal", p.ID())
	}
	return err
}

// Import keeps a proposal's approvals and sends them to the other signers. If
// there are enough, it submits the proposal.
func (s *Signer) Import(p *proposal.Proposal) (Review, error) {
	h, err := s.takeAsked(p, false)
	if err != nil {
		return Review{}, err
	}
	return s.review(h), nil
}

// Submit imports a proposal that has enough approvals, and waits until it is in
// force. Repeating it gives the first receipt.
func (s *Signer) Submit(p *proposal.Proposal, done func(ledger.Receipt, error)) {
	h, err := s.takeAsked(p, false)
	switch {
	case err != nil:
		done(ledger.Receipt{}, err)
	case s.settled(h):
		done(s.outcome(h))
	case s.missing(h) > 0:
		done(ledger.Receipt{}, fmt.Errorf("%w: %d more must", trust.ErrTooFewApprovals, s.missing(h)))
	default:
		h.waiters = retry.Add(h.waiters, done)
	}
}

// take holds a proposal, approves it if so asked, and enacts it once it has enough approvals.
func (s *Signer) take(p *proposal.Proposal, approve bool) (*held, error) {
	merged, known, err := s.verifyCounted(p)
	if err != nil {
		return nil, err
	}
	if s.settled(merged) {
		_, err := s.outcome(merged)
		return merged, err
	}
	if err := s.problem(merged); err != nil {
		return nil, err
	}
	if approve {
		if err := s.addOwnApproval(merged); err != nil {
			return nil, err
		}
	}
	if len(merged.Approvals) == 0 && len(s.retractors(merged)) > 0 {
		return merged, nil // its review says why there is nothing to keep
	} else if len(merged.Approvals) == 0 {
		return nil, fmt.Errorf("%w: nobody has yet", trust.ErrTooFewApprovals)
	}
	if known == nil && s.overCharged(merged, false) {
		return nil, fmt.Errorf("%w: too many of one signer's proposals are open, so settle or discard some", ErrBusy)
	}
	changed := known == nil || known.discarded || merged.hasNews(known)
	h := s.hold(merged, known)
	if approve {
		s.dateGiven(h)
	}
	if h.discarded = false; h.EndsWait() {
		s.backed = h.digest
	}
	s.env.Post(s.followRecovery)
	if h.Change != nil && h.Missing() == 0 && len(s.Denials().Removals()) > 0 {
		s.env.Post(s.renewRemovals) // it may be waiting for one
	}
	enactErr := s.enact(h)
	if changed && slices.Contains(s.proposals, h) {
		s.saveProposal(h)
	}
	if changed || h.Kind == proposal.KindChange {
		if m := mailable(h); m != nil {
			s.mail.Broadcast(m)
		}
	}
	return h, enactErr
}

// hold adds a verified proposal to those held, or its approvals to the known copy.
func (s *Signer) hold(merged, known *held) *held {
	if known != nil {
		before := known.Approvals
		known.Approvals = merged.Approvals
		s.dateReceived(known, before)
		return known
	}
	merged.charged, merged.proposed = merged.Approvals[0].Signer, len(merged.Approvals) == 1 && len(s.retractors(merged)) == 0
	for s.overCharged(merged, true) {
		own := slices.DeleteFunc(slices.Clone(s.proposals), func(h *held) bool { return h.charged != merged.charged })
		s.drop(own[max(0, slices.IndexFunc(own, func(h *held) bool { return h.discarded }))], ledger.Receipt{}, ErrBusy)
	}
	if n := len(s.proposals); n > 0 {
		merged.order = s.proposals[n-1].order + 1
	}
	s.proposals = append(s.proposals, merged)
	s.dateReceived(merged, nil)
	return merged
}

// overCharged reports whether a new proposal would take its first approver over a limit.
func (dk *proposalStore) overCharged(fresh *held, withDiscarded bool) bool {
	count, machines := 0, 0
	for _, h := range dk.proposals {
		if h.charged == fresh.Approvals[0].Signer && (withDiscarded || !h.discarded) {
			count, machines = count+1, machines+len(h.Machines)
		}
	}
	return count >= maxCharged || count > 0 && machines+len(fresh.Machines) > maxChargedMachines
}

func (dk *proposalStore) saveProposal(h *held) {
	var batch kv.Batch
	batch.Set(rows.Key(proposalPrefix, h.digest), codec.Encode(h.brief()))
	h.putProposer(&batch)
	dk.disk.Put(&batch)
	dk.nameGuests(dk.client.Links()...)
}

// drop forgets a proposal. If a crash undoes that, it is dropped again.
func (s *Signer) drop(h *held, receipt ledger.Receipt, err error) {
	s.proposals = slices.DeleteFunc(s.proposals, func(other *held) bool { return other == h })
	s.nameGuests(s.client.Links()...)
	var batch kv.Batch
	batch.Delete(rows.Key(proposalPrefix, h.digest))
	batch.Delete(rows.Key(datePrefix, h.digest))
	if !s.settled(h) {
		h.deleteProposer(&batch)
	}
	s.disk.Put(&batch)
	h.end(receipt, err)
}

// mailable returns nil for a proposal so large that it must travel as a file.
func mailable(h *held) *wire.Proposed {
	m := &wire.Proposed{Proposal: h.brief().Proposal}
	if h.Recovers() && len(codec.Encode(m)) > wire.MaxProposed { // only then, since signers up to 0.9.0 need the whole proof
		m.Proof = []trust.Checkpoint{h.Proof[0], h.Proof[len(h.Proof)-1]}
	}
	if len(codec.Encode(m)) > wire.MaxProposed {
		return nil
	}
	return m
}

// receiveProposal takes the approvals in another signer's copy.
func (s *Signer) receiveProposal(p *proposal.Proposal) { s.receiveCopy(p, false) }

// receiveCopy lets no mail complete a proposal on a signer that is behind, since that may count approvals which were
// discarded. The mail is repeated.
func (s *Signer) receiveCopy(p *proposal.Proposal, behind bool) {
	if len(p.Approvals) == 0 {
		return
	}
	merged, known, err := s.verifyCounted(p)
	if err != nil || len(merged.Approvals) == 0 || s.settled(merged) || behind && merged.Missing() == 0 && !merged.EndsWait() {
		return
	}
	if known == nil || merged.hasNews(known) {
		// An approval of its own that it lacks was given on a disk that is lost, after the discard that this disk remembers.
		own, _ := s.view.Number()
		approvedSince := known != nil && merged.Missing() > 0 && merged.approvedBy(own) && !known.approvedBy(own)
		h := s.hold(merged, known)
		h.discarded = h.discarded && !approvedSince
		s.saveProposal(h)
		s.standBy(h)
		s.followRecovery()
		if len(s.Denials().Removals()) > 0 {
			s.env.Post(s.renewRemovals)
		}
	}
	// The promise to stop vouching must outlast a crash, so it waits for the disk.
	if merged.Kind == proposal.KindChange && errors.Is(s.mayVouch(), ErrStopped) {
		s.disk.Then("drained", func() {
			s.owesDrained = true
			s.checkDrains()
		})
	}
}

func (s *Signer) holdings() *wire.Holdings {
	m := wire.Holdings{Nonce: s.health.Nonce()}
	for _, h := range s.proposals[:min(len(s.proposals), wire.MaxHoldings)] {
		m.Held = append(m.Held, wire.Holding{ID: h.digest, Approvers: h.approvers()})
	}
	return &m
}

// sendMissing sends another signer the proposals of which it lacks an approval.
func (dk *proposalStore) sendMissing(via node.Link, to trust.PublicKey, m *wire.Holdings) {
	sender, _ := dk.state().Authority().Find(to)
	dk.arrivals[sender] = m.Held
	theirs := map[trust.Hash][]trust.SignerID{}
	for _, holding := range m.Held {
		theirs[holding.ID] = holding.Approvers
	}
	for _, h := range dk.proposals {
		lacking := slices.ContainsFunc(h.approvers(), func(id trust.SignerID) bool { return !slices.Contains(theirs[h.digest], id) })
		if !lacking || h.discarded || mail.Congested(via) {
			continue
		}
		if m := mailable(h); m != nil {
			dk.mail.Send(via, to, m)
		}
	}
}
