// Package theft finds the access that a stolen signer's key gave after its cut-off, and that the key's removal does not end by itself.
//
// A vouch and a tag name their signer in the state, so the cut-off ends them. A resumption names nobody. A reinstatement
// replaces the voucher, and a rename or a move replaces the giver of every tag. Only the log's blocks show those.
//
// [Foretell] reads the blocks, for the removal's plan and its own order. The key works until the removal is
// sealed, so each signer's [Sweeper] then traces it again, and votes to end what is left.
package theft

import (
	"errors"
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
)

// A trace follows one stolen key through the log. What approvers do to a machine once the log calls the key stolen, they do knowingly.
type trace struct {
	log    *ledger.Ledger
	thief  trust.SignerID
	cutOff uint64
	// reached is the last height that has been read, and lost says that some blocks up to there could not be.
	reached uint64
	lost    bool
	// removed is the key's hand-over at that height, if the blocks have had one.
	removed *trust.HandOver

	// vouched has the height of the key's vouch for each machine that went with one.
	vouched map[identity]uint64
	// resumed has, by slot, the machines whose suspensions the key has ended.
	resumed map[uint32]resumption
	// explained has the slots that anyone has resumed since the last lost block.
	explained map[uint32]bool
	tagged    map[identity]*tagging
}

// An identity is as much of one as a stand-in has.
type identity [8]byte

func identityOf(key trust.PublicKey) identity { return identity(key[:]) }

type resumption struct {
	machine trust.Ref
	// idle says that any signer could have ended the suspension.
	idle bool
}

// A tagging is the tags that the key gave a machine, with the grants that the state has for them now.
type tagging struct {
	roster.Binding
	since uint64
}

// among returns those of the tags, if any, that some grants still give.
func (b *tagging) among(grants roster.Grants) roster.Tags {
	if b == nil {
		return ""
	}
	return b.Grants.Tags(func(g roster.Grant) bool { return slices.Contains(grants.All(), g) })
}

func newTrace(log *ledger.Ledger, thief trust.SignerID, cutOff, from uint64) *trace {
	return &trace{log: log, thief: thief, cutOff: cutOff, reached: from,
		vouched: map[identity]uint64{}, resumed: map[uint32]resumption{}, explained: map[uint32]bool{}, tagged: map[identity]*tagging{}}
}

func (t *trace) behind() bool { return t.reached < t.log.State().Height() }

// step reads the next few blocks.
func (t *trace) step() error {
	var failure error
	reached, err := t.log.Walk(t.reached, func(height uint64, e *trust.Entry) {
		for item, outcome := range e.Outcomes {
			// A removal keeps a reinstated machine by a vouch that the log has no need of.
			if failure == nil && (outcome.Refusal == 0 || e.Update.Change != nil && outcome.Refusal == trust.ErrVouchStillGood) {
				failure = t.follow(height, e, item)
			}
		}
		if change := e.Update.Change; change != nil {
			t.removed = change.Authority.HandOver(t.thief)
			for _, b := range t.tagged {
				b.Binding = b.Retagged(change.Authority.HonouredTags(b.Binding), height)
			}
		}
	})
	if t.reached = reached; errors.Is(err, ledger.ErrLost) {
		t.lost, err = true, nil
		clear(t.explained)
	}
	return errors.Join(err, failure)
}

// knownStolen reports whether the blocks so far say that the key was stolen at a height.
func (t *trace) knownStolen(height uint64) bool {
	return t.removed.EndsGrant(roster.Grant{Height: height})
}

func (t *trace) follow(height uint64, e *trust.Entry, item int) error {
	u, old := &e.Update, e.Outcomes[item].Old
	ref, _ := u.Ref(item)
	switch ledger.Did(u, item) {
	case trust.KindRevoke, trust.KindLeave:
		if old != nil && old.RestsOn(t.thief) && old.Vouched > t.cutOff {
			t.vouched[identityOf(old.Identity)] = old.Vouched
		}
	case trust.KindChange:
		delete(t.vouched, identityOf(u.Change.Revouches[item].Machine.Identity))
	case trust.KindRevouch:
		delete(t.vouched, identityOf(u.Revouches[item].Machine.Identity))
	case trust.KindReinstate:
		id := identityOf(u.Reinstatement.Machines[item].Identity)
		if t.accept(id); t.tagged[id] != nil && t.knownStolen(t.tagged[id].since) {
			delete(t.tagged, id)
		}
	case trust.KindSuspend:
		idle := u.Kind == trust.KindEnd || u.Kind == trust.KindHeal && u.Heal.Ends[item].Standing.Holder == roster.Idleness
		if r, found := t.resumed[ref.Slot]; found && !idle {
			t.resumed[ref.Slot] = resumption{machine: r.machine}
		}
	case trust.KindResume:
		return t.followResumption(height, e, item)
	case trust.KindAmend:
		return t.followAmendment(height, e, item)
	default:
	}
	return nil
}

// accept follows approvers' letting a machine in.
func (t *trace) accept(id identity) {
	if t.knownStolen(t.vouched[id]) {
		delete(t.vouched, id)
	}
}

// followResumption keeps a machine that another signer has since suspended and resumed alone. But for the thief, that would have taken approvers.
func (t *trace) followResumption(height uint64, e *trust.Entry, item int) error {
	u := &e.Update
	k, err := t.log.Concerned(height, e, item)
	if err != nil {
		return err
	}
	t.explained[k.Slot] = true
	switch earlier, again := t.resumed[k.Slot]; {
	case u.Kind == trust.KindResumption:
		delete(t.resumed, k.Slot)
		t.accept(identityOf(k.Identity))
	case u.Signer != t.thief:
		if earlier.idle {
			delete(t.resumed, k.Slot)
		}
	case !again || !earlier.machine.Names(k.Target()):
		suspension, at, err := t.log.Suspension(k.Slot, height-1)
		idle := suspension != nil && suspension.Update.Kind == trust.KindEnd && at >= t.log.State().Summary.Recovered()
		t.resumed[k.Slot] = resumption{u.Resumption.Ref(item), idle}
		return err
	}
	return nil
}

func (t *trace) followAmendment(height uint64, e *trust.Entry, item int) error {
	u := &e.Update
	ref, _ := u.Ref(item)
	b, byThief := t.tagged[ref.Identity], u.Kind == trust.KindAmend && u.Signer == t.thief
	switch {
	case b == nil && !byThief:
		return nil
	case b == nil:
		b = &tagging{since: height}
		t.tagged[ref.Identity] = b
	case u.Kind == trust.KindHeal:
		b.Binding = b.Retagged(b.Tags.Without(u.Heal.Ends[item].Untag), height)
		return nil
	}
	m := &u.Amendment.Machines[item]
	b.Binding = b.Retagged(common(b.Tags, m.Tags), height)
	if byThief {
		had, err := t.tagsBefore(m, e.Outcomes[item].Old)
		if err != nil {
			return err
		}
		at := t.log.State().Back(height)
		given := common(m.Touches(had), m.Tags)
		given = given.Without(at.Settings().Ungranted(t.thief, given))
		b.Binding = b.Retagged(b.Tags.With(given), height).Granted(given, uint16(t.thief))
	} else if u.Kind == trust.KindAmend && m.Label != (trust.Label{}) {
		b.Binding = b.Granted(b.Tags, uint16(u.Signer))
	}
	return nil
}

func common(a, b roster.Tags) roster.Tags { return a.Without(a.Without(b)) }

// tagsBefore returns the tags that a machine is known to have had before an amendment. It reads no block that another signer may lack.
func (t *trace) tagsBefore(m *trust.Amend, old *trust.Credential) (tags roster.Tags, _ error) {
	height := m.After
	if old != nil {
		height = max(height, old.Admitted)
	}
	if height <= t.log.State().Summary.Recovered() || t.log.GapAt(height) != nil {
		return "", nil
	}
	block, err := t.log.Decoded(height)
	if err != nil {
		return "", err
	}
	for i := range block.Entries {
		u := &block.Entries[i].Update
		for item, outcome := range block.Entries[i].Outcomes {
			switch {
			case outcome.Refusal != 0:
			case u.Kind == trust.KindAdmit && outcome.Slot == m.Machine.Slot:
				tags = u.Admissions[item].Tags
			case u.Kind == trust.KindReinstate && outcome.Slot == m.Machine.Slot:
				tags = u.Reinstatement.Machines[item].Tags
			case u.Amendment != nil && u.Amendment.Machines[item].Machine.Slot == m.Machine.Slot && u.Amendment.Machines[item].After != m.After:
				tags = u.Amendment.Machines[item].Tags
			}
		}
	}
	return tags, nil
}
