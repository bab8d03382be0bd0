package trust

import (
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/lineage"
	"meshlock/internal/core/roster"
)

// A run is a state being changed by updates. It holds the rules that every
// node checks; building a block and replaying one both go through it.
type run struct {
	network Hash
	// height is that of the block being applied.
	height    uint64
	summary   Summary
	authority Hash
	// opened is the checkpoint that opened the epoch.
	opened *Checkpoint
	// lineage is the parent block's.
	lineage lineage.Lineage
	roster  *roster.Draft
	effects []Effect
	// pending holds the signatures on which the changes so far rest.
	pending []signed
	oldRun
}

func (s *State) run() *run {
	summary := s.Summary
	summary.Tallies, summary.Extension.Hoards = slices.Clone(summary.Tallies), slices.Clone(summary.Extension.Hoards)
	return &run{network: s.Network, height: s.Height(), summary: summary, authority: s.authority, opened: s.Opened(), roster: s.Roster.Edit()}
}

// begin starts the block that follows a parent.
func (r *run) begin(parent Hash) {
	if extension := &r.summary.Extension; r.summary.Authority.HasTickets() {
		extension.History = extension.History.Append(r.height, parent)
	}
	r.height, r.effects, r.lineage = r.height+1, nil, r.summary.Extension.Lineage
	r.summary.beginTickets()
}

// finish returns the resulting summary's hash and the roster.
func (r *run) finish() (Hash, roster.Roster) {
	table := r.roster.Finish()
	r.summary.Slots, r.summary.Roster = table.Slots(), table.Root()
	return r.summary.hash(r.authority), table
}

// checkVersion refuses an update that the rules in force do not know yet, or no longer take.
func (s *Summary) checkVersion(u *Update) error {
	authority := &s.Authority
	switch isNew := u.Kind >= KindHold || u.Hashed || u.Warrant != nil; {
	case authority.Policy.Rules > Rules, u.Kind > KindRestore && !authority.HasRecords(), isNew && !authority.HasTickets():
		return ErrUnknownRule
	case !s.Extension.Settings.OldAgentsEnded && u.misleadsOldAgents():
		return ErrOldAgents
	case !authority.HasTickets():
		return nil
	case u.Kind == KindRevoke, u.Kind == KindDiscard, u.Kind == KindNote, u.Kind == KindRelease, u.Kind == KindAdoption,
		u.Kind == KindChange && u.Warrant == nil, u.Kind == KindDenial && s.Extension.Settings.OldAgentsEnded:
		return ErrOldForm
	}
	return nil
}

// authorize checks that an update may come next, and adds its signatures to
// pending. It changes nothing else.
func (r *run) authorize(u *Update) error {
	if err := r.summary.checkVersion(u); err != nil {
		return err
	}
	if u.Reason != nil && u.Reason.Digest() != u.Motive().Reason {
		return ErrMalformed
	}
	if items := u.Items(); items > MaxItems || items == 0 && u.Kind != KindChange && u.Kind != KindHeal || len(u.Approvals) > MaxActiveSigners {
		return ErrMalformed
	}
	switch u.Kind {
	case KindRotate:
		r.pending = append(r.pending, signed{key: u.Machine.Identity, statement: u.Claim.statement(r.network, &u.Machine), signature: u.Claim.Signature})
	case KindLeave:
		r.pending = append(r.pending, signed{key: u.Machine.Identity, statement: u.statement(r.network), signature: u.Signature})
	case KindChange:
		return r.authorizeChange(u)
	case KindHold:
		return r.authorizeHold(u.Hold)
	case KindOrder, KindResumption, KindReinstate, KindAmendment:
		return r.authorizeApprovals(u)
	case KindReturn:
		return r.authorizeReturn(u)
	case KindEnd:
		return r.authorizeEnd(u)
	case KindRestore:
		if u.Credential == nil || u.Recovered == 0 || u.Recovered != r.summary.Recovered() {
			return ErrWrongEpoch
		}
	case KindDenial:
		return r.authorizeDenial(u)
	case KindRelease:
		return r.authorizeRelease(u)
	case KindBind:
		if len(u.Bound) == 0 || len(u.Bound) > MaxItems {
			return ErrMalformed
		}
	case KindReclaim:
		return r.authorizeReclaim(u)
	case KindHeal:
		return r.authorizeHeal(u.Heal)
	default:
		return r.authorizeSequenced(u)
	}
	return nil
}

func (r *run) authorizeSequenced(u *Update) error {
	sequence, sequenced := u.Kind.Sequence()
	signer := r.summary.Authority.Active(u.Signer)
	switch {
	case !sequenced:
		return ErrUnknownRule
	case signer == nil:
		return ErrNotSigner
	case slices.ContainsFunc(u.Revouches, func(item Revouch) bool { return item.Voucher != u.Signer }):
		return ErrMalformed
	case u.Kind.IsRecord() && (u.Record == nil || u.Record.Kind() != u.Kind || codec.Decode(codec.Encode(u), new(Update)) != nil):
		return ErrMalformed
	}
	switch at := r.summary.Tallies[u.Signer].Sequences[sequence]; {
	case u.After.Number < at.Number:
		return ErrNumberUsed
	case u.After.Number > at.Number:
		return ErrNumberEarly
	case u.After != at:
		return ErrWrongPredecessor
	}
	r.pending = append(r.pending, bySigner(signer.SigningKey, u.statement(r.network), u.Signature))
	r.addOldApprovals(u)
	return nil
}

func (r *run) authorizeApprovals(u *Update) (err error) {
	r.pending, err = r.opened.approvalsOf(r.pending, r.network, u)
	return err
}

func (r *run) authorizeChange(u *Update) error {
	if u.Change == nil || len(u.Change.Refill) > MaxActiveSigners {
		return ErrMalformed
	}
	current, next := &r.summary.Authority, &u.Change.Authority
	if err := current.CheckSuccessor(next); err != nil {
		return err
	}
	if u.Recovers() {
		if err := u.Change.checkRecovery(current, r.height-1); err != nil {
			return err
		}
	}
	if u.Change.Settings != nil {
		if err := u.Change.CheckSettings(&r.summary); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(u.Change.Refill, func(id SignerID) bool { return next.Active(id) == nil }) {
		return ErrNotSigner
	}
	if slices.ContainsFunc(u.Change.Burn, func(id SignerID) bool { return int(id) >= len(current.Signers) }) {
		return ErrNotSigner
	}
	if current.HasTickets() {
		if err := u.Change.checkTickets(&r.summary); err != nil {
			return err
		}
	}
	pending, err := r.opened.approvalsOf(r.pending, r.network, u)
	if err != nil {
		return err
	}
	for _, id := range current.NewHandOvers(next) {
		if err := r.summary.CheckRetirement(next, id); err != nil {
			return err
		}
		pending = append(pending, next.handedOver(r.network, &next.Signers[id]))
	}
	r.pending = pending
	return nil
}

// CheckRetirement refuses a hand-over in the next authority that would cut off a machine, unless its signer is stolen.
func (s *Summary) CheckRetirement(next *Authority, id SignerID) error {
	if handOver := next.HandOver(id); !handOver.Stolen && s.Tallies[id].LastVouch > handOver.CutOff.Height {
		return ErrVouchedAfterCutOff
	}
	return nil
}

// open makes the changes of an authorized update that come before its items.
func (r *run) open(u *Update) {
	if sequence, sequenced := u.Kind.Sequence(); sequenced {
		r.summary.Tallies[u.Signer].Sequences[sequence] = u.Position()
	}
	switch u.Kind {
	case KindHeal:
		r.openHeal(u.Heal)
	case KindHold:
		r.spendTicket(u.Hold.Signer, u.Hold.Ticket)
	case KindRevoke, KindDenial:
		r.openOldRevocation(u)
	case KindChange:
		r.change(u)
	}
}

// close makes the changes of an update that come after its items.
func (r *run) close(u *Update) {
	if u.Kind == KindChange && u.Change.RemovesStolen(&r.opened.Summary.Authority) {
		r.endStolenGrants()
	}
}

func (r *run) change(u *Update) {
	before := r.summary.Authority
	if u.Change.Settings != nil {
		r.summary.Extension.Settings = *u.Change.Settings
	}
	r.summary.Authority = u.Change.Authority
	r.authority = r.summary.Authority.Hash()
	added := len(r.summary.Authority.Signers) - len(r.summary.Tallies)
	r.summary.Tallies = append(r.summary.Tallies, make([]Tally, added)...)
	for _, id := range u.Change.Refill {
		r.summary.Tallies[id].Spent = 0
		r.setHoard(id, 0)
	}
	if before.HasTickets() {
		r.changeTickets(u.Change)
		if u.Change.Dismiss {
			r.summary.Extension.Dismissed = before.Epoch
		}
	}
	if u.Recovers() {
		r.recover(u)
	}
}

// enact applies one item of an opened update, or refuses it and changes nothing.
func (r *run) enact(u *Update, item int, o Outcome) Refusal {
	switch u.Kind {
	case KindAdmit:
		return r.admit(u.Signer, &u.Admissions[item], o)
	case KindHold:
		return r.hold(u.Hold, o)
	case KindOrder:
		return r.order(u.Revocation, item, o)
	case KindResume, KindResumption:
		return r.resume(u, item, o)
	case KindReinstate:
		return r.reinstate(&u.Reinstatement.Machines[item], o)
	case KindAmend, KindAmendment:
		return r.amend(u, &u.Amendment.Machines[item], o)
	case KindReturn:
		return r.returnTicket(u.Return.Signer)
	case KindEnd:
		return r.end(u, item, o)
	case KindWithdraw:
		r.hoard(u.Signer, 1)
		r.effects = append(r.effects, Effect{Kind: KindWithdraw, Token: u.Tokens[item]})
		return 0
	case KindRestore:
		return r.restore(u.Credential)
	case KindReclaim:
		return r.reclaim(u.Credential)
	case KindHeal:
		return r.heal(u.Heal, item, o)
	case KindBind:
		return r.bind(u.Bound)
	case KindRevoke, KindDenial:
		return r.oldRevocation(u, item, o.Old)
	case KindRelease:
		return r.release(u.Release)
	}
	if u.Kind.IsRecord() {
		return r.record(u)
	}
	if o.Old == nil || u.target(item) != o.Old.Target() {
		return ErrNoSuchMachine
	}
	if !o.Old.Fills(r.roster.Entry(o.Old.Slot)) || o.Old.StandsIn() {
		return ErrNotCurrent
	}
	switch u.Kind {
	case KindRotate:
		return r.rotate(o.Old, u.Claim)
	case KindLeave:
		r.vacate(KindLeave, o.Old)
		return 0
	}
	if u.Kind == KindRevouch && !r.mayGrant(u.Signer, r.roster.Entry(o.Old.Slot).Binding.Tags) {
		return ErrTagNotGranted
	}
	return r.revouch(o.Old, &u.revouches()[item])
}

// target returns the machine that an item acts on.
func (u *Update) target(item int) Target {
	switch u.Kind {
	case KindRevoke, KindDenial:
		return u.Targets[item]
	case KindRevouch, KindChange:
		return u.revouches()[item].Machine
	default:
		return u.Machine
	}
}

func (r *run) admit(signer SignerID, a *Admission, o Outcome) Refusal {
	slot := o.Slot
	if refusal := a.form(); refusal != 0 {
		return refusal
	}
	if !r.mayGrant(signer, a.Tags) {
		return ErrTagNotGranted
	}
	payers := a.Backers.payers(signer)
	for _, id := range payers {
		if int(id) >= len(r.summary.Authority.Signers) {
			return ErrNotSigner
		} else if !r.summary.hasRoom(id, 1, MaxHoard) {
			return ErrHoardFull
		}
	}
	if refusal := r.checkSlot(slot); refusal != 0 {
		return refusal
	}
	if refusal := r.takeAddress(o); refusal != 0 {
		return refusal
	}
	admitted := a.Credential(signer, r.height, slot)
	admitted.Fresh = o.Fresh
	for _, id := range payers {
		r.hoard(id, 1)
	}
	r.enter(Effect{Kind: KindAdmit, New: admitted, Token: a.Token}, Tagging{Tags: a.Tags, Term: a.Term})
	return 0
}

// checkSlot refuses a slot that a new admission may not take.
func (r *run) checkSlot(slot uint32) Refusal {
	if slot >= roster.MaxSlots {
		return ErrRosterFull
	}
	if entry := r.roster.Entry(slot); slot > r.roster.Slots() || entry.Occupied() || entry.ReusableAt() > r.rested() {
		return ErrSlotUnavailable
	}
	return 0
}

// enter puts a new admission in the roster.
func (r *run) enter(e Effect, tags Tagging) {
	r.summary.Admissions++
	r.summary.Machines++
	r.summary.Tallies[e.New.Voucher].LastVouch = r.height
	r.replace(e)
	if tags.any() {
		entry := r.roster.Entry(e.New.Slot)
		entry.Binding.Tags, entry.Binding.Term = tags.Tags, tags.Term
		entry.Binding = entry.Binding.Regranted(tags.Grants)
		r.summary.Extension.Amended = max(r.summary.Extension.Amended, entry.Binding.Amended)
		r.roster.Set(e.New.Slot, entry)
	}
}

func (r *run) rotate(old *Credential, claim Claim) Refusal {
	if uint64(claim.Generation) != uint64(old.Generation)+1 {
		return ErrWrongGeneration
	}
	if CheckAddress(claim.Address) != nil {
		return ErrBadAddress
	}
	if r.roster.Entry(old.Slot).Standing.Suspended() {
		return ErrSuspended
	}
	rotated := *old
	rotated.Claim = claim
	r.replace(Effect{Kind: KindRotate, Old: old, New: &rotated})
	return 0
}

func (r *run) revouch(old *Credential, item *Revouch) Refusal {
	if r.summary.Authority.Active(item.Voucher) == nil {
		return ErrNotSigner
	}
	if r.summary.Authority.honours(old) == 0 {
		return ErrVouchStillGood
	}
	vouched := old.Revouched(item, r.height)
	r.summary.Tallies[item.Voucher].LastVouch = r.height
	r.replace(Effect{Kind: KindRevouch, Old: old, New: &vouched})
	return 0
}

func (r *run) replace(e Effect) {
	entry := r.roster.Entry(e.New.Slot)
	if e.Old == nil {
		target := e.New.Target()
		entry = roster.Entry{Occupant: target.occupant()}
	}
	if e.Old == nil || e.Kind == KindAmend {
		entry.Depot = DepotOf(e.New.Depot)
	}
	entry.Fingerprint, entry.Address = e.New.Fingerprint(), e.New.Address
	if r.binds() && (e.Kind != KindRotate || !entry.Binding.Bound()) {
		had := entry.Binding
		entry.Binding = e.New.binding()
		entry.Binding.Tags, entry.Binding.Amended, entry.Binding.Grants, entry.Binding.Term = had.Tags, had.Amended, had.Grants, had.Term
	}
	r.roster.Set(e.New.Slot, entry)
	r.effects = append(r.effects, e)
}

func (r *run) vacate(kind Kind, old *Credential) {
	reusableAt := r.summary.Admissions + uint64(r.summary.Authority.Policy.Rest)
	vacancy := roster.Vacancy(reusableAt)
	vacancy.Binding = r.roster.Entry(old.Slot).Binding
	r.roster.Set(old.Slot, vacancy)
	r.summary.Machines--
	r.effects = append(r.effects, Effect{Kind: kind, Old: old, ReusableAt: reusableAt, Logged: r.freed(old.Target().Ref(), vacancy.Binding)})
}
