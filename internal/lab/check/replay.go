package check

import (
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/lab/record"
)

// readModel reads the log. It verifies every signature sealed in the run, and
// of the generated past those of each credential that was current at its end.
func readModel(dir string, startHeight uint64) (*model, error) {
	m := &model{
		startHeight: startHeight, lives: map[trust.PublicKey]*life{}, sequences: map[sequence]trust.Position{},
		updates: map[trust.Hash]uint64{}, effects: map[effect]bool{},
		occupants: map[uint32]*life{}, purses: map[trust.SignerID]*purse{}, cancels: map[cancel]bool{}, ruleSets: []ruleSet{{}},
	}
	begin := func(genesis *trust.Checkpoint) {
		m.network = genesis.Header.Hash()
		m.hashes, m.totals = []trust.Hash{m.network}, []uint64{0}
		m.authorities = []authority{{0, genesis.Summary.Authority.Signers, genesis.Summary.Authority.Policy}}
		m.grantTickets()
	}
	if err := record.ReadLog(dir, begin, m.addBlock); err != nil {
		return nil, err
	}
	if m.height() < startHeight {
		return nil, fmt.Errorf("the log in %s ends at %d, before the run's start at %d", dir, m.height(), startHeight)
	}
	m.verifyPending()
	return m, nil
}

func (m *model) addBlock(block *trust.SealedBlock) error {
	if block.Header.Height != m.height()+1 || block.Header.Parent != m.hashes[m.height()] {
		return errors.New("it does not follow the block before it")
	}
	entries, err := block.Entries()
	if err != nil {
		return err
	}
	annex, _ := block.Annex() // it is decoded with the entries
	sealers := m.authorityAt(m.height())
	if sealers.policy.Rules != trust.RulesTickets {
		return fmt.Errorf("it is under version %d of the rules; check it with the meshlab that recorded it", sealers.policy.Rules)
	}
	m.totals = append(m.totals, m.totals[m.height()]+uint64(len(entries)))
	m.hashes = append(m.hashes, block.Header.Hash())
	if m.inRun() && !block.Seal.Empty() {
		m.requireSeal(sealers, block)
	}
	m.noteStarts(sealers, annex.Starts)
	for i := range entries {
		if len(entries[i].Outcomes) != entries[i].Update.Items() {
			return errors.New("an update has the wrong number of outcomes")
		}
		m.addUpdate(&entries[i].Update, entries[i].Outcomes)
	}
	if m.height() == m.startHeight {
		for _, l := range m.lives {
			if l.removed == 0 {
				m.requireCredential(l)
			}
		}
		m.verifyPending()
	}
	return nil
}

func (m *model) inRun() bool { return m.height() > m.startHeight }

func (m *model) unsignedf(format string, args ...any) {
	m.unsigned = append(m.unsigned, fmt.Sprintf("block %d: ", m.height())+fmt.Sprintf(format, args...))
}

func (m *model) disorderedf(format string, args ...any) {
	m.disordered = append(m.disordered, fmt.Sprintf("block %d: ", m.height())+fmt.Sprintf(format, args...))
}

func (m *model) addUpdate(u *trust.Update, outcomes []trust.Outcome) {
	if m.inRun() {
		if m.updates[u.Hash()] != 0 {
			m.disorderedf("a %v is in the log twice", u.Kind)
		}
		m.updates[u.Hash()] = m.height()
	}
	if !m.authorize(u) {
		return
	}
	for i, outcome := range outcomes {
		if outcome.Refusal != 0 {
			m.checkRefusal(u, i)
			continue
		}
		switch u.Kind {
		case trust.KindAdmit:
			m.admit(u.Signer, &u.Admissions[i], outcome.Slot)
		case trust.KindRotate:
			m.rotate(u)
		case trust.KindHold:
			m.hold(u.Hold)
		case trust.KindOrder:
			m.order(u.Revocation, i)
		case trust.KindResume, trust.KindResumption:
			m.resume(u, i)
		case trust.KindReinstate:
			m.reinstate(&u.Reinstatement.Machines[i], outcome.Slot)
		case trust.KindHeal:
			m.heal(u.Heal, i)
		case trust.KindLeave:
			if l := m.member(record.Leave, u.Machine); l != nil {
				m.remove(record.Leave, l)
			}
		case trust.KindAmend, trust.KindAmendment:
			m.unsignedf("a machine's tags, name or depot change, which the lab never asks for")
		case trust.KindRevouch:
			m.revouch(u.Revouches[i])
		case trust.KindChange:
			m.revouch(u.Change.Revouches[i])
		case trust.KindCancel:
			m.cancels[cancel{u.Signer, u.Record.(*trust.Cancel).Mandate}] = true
		}
	}
}

// authorize checks an update's right to be in the log, and does what it does whether or not its items are refused.
// It reports whether the items can be read.
func (m *model) authorize(u *trust.Update) bool {
	switch u.Kind {
	case trust.KindRevoke, trust.KindDenial, trust.KindRelease, trust.KindDiscard, trust.KindNote:
		m.unsignedf("a %v, which the rules no longer take", u.Kind)
		return false
	case trust.KindEnd:
		m.unsignedf("machines end by themselves, which the lab never allows")
		return false
	case trust.KindChange:
		return m.change(u)
	case trust.KindHold:
		m.spendTicket(u.Hold)
	case trust.KindOrder, trust.KindResumption, trust.KindReinstate:
		m.requireApprovals(u)
	case trust.KindReturn:
		m.returnTicket(u)
	case trust.KindHeal:
		m.openHeal(u.Heal)
	case trust.KindLeave:
		m.requireUpdate(u.Machine.Identity, u)
	case trust.KindRotate:
	default:
		return m.sequenced(u)
	}
	return true
}

// vouching lists the kinds of update that let machines in. A signer numbers them apart from its others.
var vouching = []trust.Kind{trust.KindAdmit, trust.KindRevouch, trust.KindTokens, trust.KindPermit, trust.KindAdoption, trust.KindAcceptance}

// sequenced checks that a signer's update is signed, and is its next.
func (m *model) sequenced(u *trust.Update) bool {
	current := m.authorityAt(m.height())
	if !current.isActive(u.Signer) {
		m.unsignedf("a %v by signer %d, who is not trusted", u.Kind, u.Signer)
		return false
	}
	m.requireUpdate(current.signers[u.Signer].SigningKey, u)
	stream := sequence{u.Signer, slices.Contains(vouching, u.Kind)}
	if last := m.sequences[stream]; u.After != last {
		m.disorderedf("signer %d's update %d comes after its update %d", u.Signer, u.After.Number+1, last.Number)
	}
	m.sequences[stream] = trust.Position{Number: u.After.Number + 1, Hash: u.Hash()}
	return true
}

func (m *model) change(u *trust.Update) bool {
	before, next := m.authorityAt(m.height()), &u.Change.Authority
	if int(next.Epoch) != len(m.authorities) || len(next.Signers) < len(before.signers) {
		m.disorderedf("an authority change for epoch %d does not follow the last", next.Epoch)
		return false
	}
	m.requireApprovals(u)
	m.authorities = append(m.authorities, authority{m.height(), next.Signers, next.Policy})
	for i := range next.Signers {
		m.requireHandOver(next.Signers, &next.Signers[i])
	}
	if settings := u.Change.Settings; settings != nil {
		m.relays = settings.Relays
		m.setRules(settings)
	}
	m.changeTickets(u.Change)
	m.did(record.Authority, trust.PublicKey{})
	return true
}

func (m *model) did(kind record.UpdateKind, identity trust.PublicKey) {
	if m.inRun() {
		m.effects[effect{m.height(), kind, identity}] = true
	}
}

func (m *model) admit(signer trust.SignerID, a *trust.Admission, slot uint32) {
	if m.lives[a.Identity] != nil {
		m.unsignedf("%s is admitted a second time", a.Name)
		return
	}
	l := &life{current: trust.Credential{
		Subject: a.Subject, Claim: a.Claim, Slot: slot, Admitted: m.height(), Vouched: m.height(), Voucher: signer, Backers: a.Backers, Vouch: a.Vouch,
	}}
	l.tags = m.granted(signer, a)
	m.lives[a.Identity] = l
	m.occupy(l)
	m.changed(record.Join, l)
}

func (m *model) occupy(l *life) {
	if other := m.occupants[l.current.Slot]; other != nil {
		m.unsignedf("%s takes the slot of %s", l.current.Name, other.current.Name)
	}
	m.occupants[l.current.Slot] = l
}

// changed takes note of a machine's new credential.
func (m *model) changed(kind record.UpdateKind, l *life) {
	l.note(m.height())
	m.did(kind, l.current.Identity)
	if m.inRun() {
		m.requireCredential(l)
	}
}

// member returns the life that an update acts on, which must be going on.
func (m *model) member(kind record.UpdateKind, target trust.Target) *life {
	l := m.lives[target.Identity]
	if l == nil || l.removed != 0 || l.current.Admitted != target.Admitted {
		m.unsignedf("a %s takes effect on %.8s, which is no member", kind, target.Identity)
		return nil
	}
	return l
}

func (m *model) rotate(u *trust.Update) {
	if l := m.member(record.Rotate, u.Machine); l != nil {
		if u.Claim.Generation != l.current.Generation+1 {
			m.disorderedf("%s goes from generation %d to %d", l.current.Name, l.current.Generation, u.Claim.Generation)
		}
		if l.suspended {
			m.unsignedf("%s rotates while it is suspended", l.current.Name)
		} else {
			l.admit(m.height()) // if it was reinstated, this is its first key
		}
		l.current.Claim = u.Claim
		m.changed(record.Rotate, l)
	}
}

func (m *model) remove(kind record.UpdateKind, l *life) {
	l.removed, l.suspension = m.height(), suspension{}
	l.bar(m.height())
	delete(m.occupants, l.current.Slot)
	m.did(kind, l.current.Identity)
}

func (m *model) revouch(item trust.Revouch) {
	if !m.authorityAt(m.height()).isActive(item.Voucher) {
		m.unsignedf("a re-vouch by signer %d, who is not trusted", item.Voucher)
	} else if l := m.member(record.Revouch, item.Machine); l != nil {
		l.current.Vouched, l.current.Voucher, l.current.Vouch, l.current.Backers = m.height(), item.Voucher, item.Vouch, 0
		m.changed(record.Revouch, l)
	}
}
