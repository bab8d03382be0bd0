package audit

import (
	"cmp"
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
)

// TagsOf names the tags that the machine in a slot had at the chosen head.
func (r *Result) TagsOf(slot uint32) []string {
	return r.stateAt.Settings().TagNames(r.stateAt.Roster.Entry(slot).Binding.Tags)
}

// TermOf returns the term of the machine in a slot at the chosen head.
func (r *Result) TermOf(slot uint32) roster.Term { return r.stateAt.Roster.Entry(slot).Binding.Term }

// Rules returns the access rules at the chosen head.
func (r *Result) Rules() *rules.Set {
	set, _ := rules.Decode(r.stateAt.Settings().Tags, r.stateAt.Settings().Access())
	return set
}

// keepStateAt keeps the state at the Point, if that lies in a segment.
func (p *pass) keepStateAt(start *trust.State, blocks []trust.SealedBlock) (err error) {
	count := slices.IndexFunc(blocks, func(b trust.SealedBlock) bool { return p.point.excludes(&b.Header) })
	if p.passed || count <= 0 {
		return nil
	}
	p.stateAt, err = ledger.RehearseFirst(start, blocks, count)
	return err
}

// noteAmend sees to it that a name leads only to the machine that had it at the Point, and a key to any machine that ever had it.
func (p *pass) noteAmend(e trust.Effect) {
	slot := e.Old.Slot
	if p.passed {
		p.namesAt[slot] = cmp.Or(p.namesAt[slot], e.Old.Name)
		return
	}
	earlier := p.Picked[slot]
	p.rename(e.New)
	if p.noteCredential(e.New); earlier != nil || p.Picked[slot] != nil {
		p.Interruptions++
	}
	if e.Old != e.New {
		delete(p.earlier, slot)
	}
}

// rename keeps those picks of a machine, in any of its admissions, that still fit under its new name.
func (p *pass) rename(now *trust.Credential) {
	renamed := func(picked []*trust.Credential) (still []*trust.Credential) {
		for _, k := range picked {
			if k = called(k, now.Name); p.point.Machine(k) {
				still = append(still, k)
			}
		}
		return still
	}
	if p.Picked[now.Slot] = renamed(p.Picked[now.Slot]); p.Picked[now.Slot] == nil {
		delete(p.Picked, now.Slot)
	}
	for i := range p.Endings {
		if e := &p.Endings[i]; sameIdentity(e.Machine, now) {
			e.Picked = renamed(e.Picked)
		}
	}
	p.Endings = slices.DeleteFunc(p.Endings, func(e Ending) bool { return e.Picked == nil })
}

func (p *pass) checkRename(m *trust.Amend) error {
	if holder := p.directory.ByName(m.Name); m.Name != "" && holder != nil && holder.Slot != m.Machine.Slot {
		return trust.ErrNameTaken
	}
	return nil
}

// called returns a credential under another name. It serves only to be matched against a text.
func called(k *trust.Credential, name string) *trust.Credential {
	renamed := *k
	renamed.Name = name
	return &renamed
}
