package trust

import (
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
)

// Programs call a machine by its name, so whoever takes over a name gets its callers. A name therefore keeps the tags
// of the last machine that gave it up with any, and one signer may give the name out again only if it may grant them all.
// A token must carry them too, since its holder chooses the name. Approvers can give any free name, by an Amendment.
//
// This is a rule of the directory: voters check it, and machines leave it to the seal.
//
// After a recovery, servers differ in the names that they remember. The leader then refuses by its own memory too,
// and voters take its word for such a refusal. It could as well have left the update out.

// Freed is what a Registry keeps of a machine with tags or a term that has gone, or been renamed. It is the Record of an Effect, and of no update.
type Freed struct {
	Machine Ref
	Name    roster.NameHash
	Tagging
}

// A Tagging is the tags with which a machine went, which signers had given them, and its term.
type Tagging struct {
	Tags   roster.Tags
	Grants roster.Grants
	Term   roster.Term
}

func taggingOf(b roster.Binding) Tagging { return Tagging{b.Tags, b.Grants, b.Term} }

func (t Tagging) any() bool { return t.Tags != "" || t.Term != roster.Term{} }

// Code implements codec.Value.
func (t *Tagging) Code(c *codec.Coder) {
	t.Tags.Code(c)
	t.Grants.Code(c)
	t.Term.Code(c)
}

// HonouredBy returns the tags, less those that a stolen signer gave after its cut-off.
func (t Tagging) HonouredBy(a *Authority) roster.Tags {
	return a.HonouredTags(roster.Binding{Tags: t.Tags, Grants: t.Grants})
}

// Kind implements Record.
func (*Freed) Kind() Kind { return KindFreed }

// Code implements codec.Value.
func (f *Freed) Code(c *codec.Coder) {
	f.Machine.Code(c)
	c.Fixed(f.Name[:])
	f.Tagging.Code(c)
}

// freed returns the record of a binding's name, or nil if it has no tags and no term.
func (r *run) freed(machine Ref, b roster.Binding) *Logged {
	if !taggingOf(b).any() {
		return nil
	}
	return &Logged{Height: r.height, Record: &Freed{machine, b.Name, taggingOf(b)}}
}

// FreedBetween returns the records that two heads show the blocks between them to have had, for a server that lacks those blocks.
// A vacant slot has its last machine's binding. A machine that both got and lost its slot in those blocks may leave no trace.
func FreedBetween(earlier, later *State) (records []*Logged) {
	r := &run{height: later.Height()}
	for slot := range later.Roster.Slots() {
		was, is := earlier.Roster.Entry(slot), later.Roster.Entry(slot)
		same := was.Binding.Identity == is.Binding.Identity && was.Binding.Name == is.Binding.Name
		switch {
		case was.Occupied() && same && !is.Occupied():
			records = append(records, r.freed(RefAt(slot, was, r.height), is.Binding))
		case was.Occupied() && !same:
			records = append(records, r.freed(RefAt(slot, was, r.height), was.Binding))
		}
		if !is.Occupied() && !same {
			records = append(records, r.freed(RefAt(slot, is, r.height), is.Binding))
		}
	}
	return slices.DeleteFunc(records, func(l *Logged) bool { return l == nil })
}

// TagsOfName returns the tags that a name has kept.
func (g *Registry) TagsOfName(name string) roster.Tags {
	for ; g != nil; g = g.under {
		if len(g.freed) == 0 {
			continue
		}
		if tags, found := g.freed[NameHashOf(name)]; found {
			return tags
		}
	}
	return ""
}

// MayTakeName reports whether a signer may make an admission under a name that has kept some tags.
func (s *Settings) MayTakeName(signer SignerID, a *Admission, kept roster.Tags) bool {
	return kept == "" || s.Ungranted(signer, kept) == "" && (a.Token == PublicKey{} || a.Tags.Contains(kept))
}

// Recall has a leader's builder go by the tags that names had kept before a recovery too.
func (b *Builder) Recall(tagsOfName func(name string) roster.Tags) { b.recall = tagsOfName }

func (b *Builder) mayHaveForgottenNames() bool {
	return b.run.summary.Recovered() > 0 && len(b.run.summary.Extension.Settings.Tags) > 0
}

func (b *Builder) tagsOfName(name string) roster.Tags {
	tags := b.directory.Registry.TagsOfName(name)
	if tags == "" && b.recall != nil && b.mayHaveForgottenNames() {
		return b.recall(name)
	}
	return tags
}

// leaderRecalls reports whether the block that a voter checks refuses an item for a name that the voter may have forgotten.
func (b *Builder) leaderRecalls(u *Update, item int) bool {
	return item < len(b.claimed) && b.claimed[item].Refusal == ErrNameHadTags && (u.Kind == KindAdmit || u.Kind == KindAmend) && b.mayHaveForgottenNames()
}

func (b *Builder) refusesName(signer SignerID, a *Admission) Refusal {
	if !b.run.summary.Extension.Settings.MayTakeName(signer, a, b.tagsOfName(a.Name)) {
		return ErrNameHadTags
	}
	return 0
}

func (b *Builder) refusesRename(u *Update, m *Amend) Refusal {
	if m.Name == "" {
		return 0
	}
	switch holder := b.directory.holderOfName(m.Name); {
	case holder != nil && holder.Slot != m.Machine.Slot:
		return ErrNameTaken
	case holder == nil && u.Kind == KindAmend && !b.run.mayGrant(u.Signer, b.tagsOfName(m.Name)):
		return ErrNameHadTags
	}
	return 0
}
