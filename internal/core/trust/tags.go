package trust

import (
	"math"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
)

// A machine's tags are in its binding. One signer can give a machine only the tags of which the settings name it
// a granter: at the admission, at a re-vouch, or in a retag. Approvers can give any, in a change of settings.
// Every node checks all of that, so neither a quorum's seal nor a machine's own word adds a tag to a replayed log.
//
// The binding also says who gave each tag that came by a retag, and when. A stolen signer's cut-off therefore ends those
// tags as it ends vouches, by the state alone, whatever blocks have been lost.

// MaxRetags is the most machines whose tags one approved change can replace.
const MaxRetags = 20_000

// A Retag replaces all the tags of one machine. It names the machine by its binding, so it needs no credential.
type Retag struct {
	Slot uint32
	Host roster.Host
	// Identity is the start of the machine's identity key.
	Identity [8]byte
	Tags     roster.Tags
}

// Code implements codec.Value.
func (t *Retag) Code(c *codec.Coder) {
	codec.Uint(c, &t.Slot)
	codec.Uint(c, &t.Host)
	c.Fixed(t.Identity[:])
	t.Tags.Code(c)
	if t.Host == 0 || t.Host > roster.MaxHost {
		c.Reject("not a mesh address")
	}
}

// Retag returns what gives the credential's machine some tags.
func (k *Credential) Retag(tags roster.Tags) Retag {
	return Retag{k.Slot, k.Host(), [8]byte(k.Identity[:]), tags}
}

// Names reports whether the entry of the retag's slot is its machine's.
func (t *Retag) Names(entry roster.Entry) bool {
	return entry.Occupied() && entry.Binding.Bound() && entry.Binding.Host == t.Host && entry.Binding.Identity == t.Identity
}

// TagSet returns some tags as a binding holds them.
func TagSet(ids ...TagID) roster.Tags {
	numbers := make([]uint16, len(ids))
	for i, id := range ids {
		numbers[i] = uint16(id)
	}
	return roster.NewTags(numbers...)
}

// FindTag returns the number of the tag with a name.
func (s *Settings) FindTag(name string) (_ TagID, found bool) {
	name = FoldName(name)
	at := slices.IndexFunc(s.Tags, func(t Tag) bool { return FoldName(t.Name) == name })
	return TagID(max(at, 0)), at >= 0
}

// FindTags returns, in rising order, the numbers of the tags that one machine is to have.
func (s *Settings) FindTags(names []string) (ids []TagID, _ error) {
	for _, name := range names {
		id, found := s.FindTag(name)
		if !found {
			return nil, ErrUnknownTag.with("%.70q", name)
		}
		ids = append(ids, id)
	}
	slices.Sort(ids)
	ids = slices.Compact(ids)
	if len(ids) > MaxMachineTags {
		return nil, ErrMalformed.with("a machine has at most %d tags", MaxMachineTags)
	}
	return ids, nil
}

// TagNames returns the names of those tags that the settings have, sorted.
func (s *Settings) TagNames(tags roster.Tags) (names []string) {
	for _, id := range tags.Numbers() {
		if int(id) < len(s.Tags) {
			names = append(names, s.Tags[id].Name)
		}
	}
	slices.Sort(names)
	return names
}

// CheckGrant says why a signer may not give tags to a machine that holds others, if so.
func (s *Settings) CheckGrant(signer SignerID, tags, held roster.Tags) error {
	for _, id := range tags.Numbers() {
		if int(id) >= len(s.Tags) {
			return ErrUnknownTag
		} else if !held.Has(id) && !slices.Contains(s.Tags[id].Granters, signer) {
			return ErrTagNotGranted.with("%q", s.Tags[id].Name)
		}
	}
	return nil
}

func (r *run) mayGrant(signer SignerID, tags, held roster.Tags) bool {
	return tags == "" || r.binds() && r.summary.Extension.Settings.CheckGrant(signer, tags, held) == nil
}

// retagAlone spends budget as a revocation does, since taking a tag away can cut a machine off. It never spends
// the last unit, for that would end the signer's unsealed denials.
func (r *run) retagAlone(signer SignerID, t *Retag) Refusal {
	switch entry := r.roster.Entry(t.Slot); {
	case !t.Names(entry):
		return ErrNoSuchMachine
	case !r.mayGrant(signer, t.Tags, entry.Binding.Tags):
		return ErrTagNotGranted
	case t.Tags == entry.Binding.Tags: // a repeat costs nothing
	case r.summary.budget(signer) <= 1:
		return ErrBudgetSpent
	default:
		r.summary.Tallies[signer].Spent++
	}
	r.retag(signer, *t)
	return 0
}

// retag passes over the machines that have gone, so that none of them can hold up an approved change.
// The giver is a signer, or roster.Approvers. The tags that a signer takes off and may not grant stay with the name.
func (r *run) retag(giver SignerID, retags ...Retag) {
	effect := Effect{Kind: KindRetag}
	kept := func(tag uint16) bool { return giver != roster.Approvers && !r.mayGrant(giver, roster.NewTags(tag), "") }
	for _, t := range retags {
		if entry := r.roster.Entry(t.Slot); t.Names(entry) {
			effect.Lost = append(effect.Lost, lostTags(entry.Binding, t.Tags, kept)...)
			r.setTags(&effect, t.Slot, t.Tags, giver)
		}
	}
	r.effects = append(r.effects, effect)
}

func (r *run) setTags(effect *Effect, slot uint32, tags roster.Tags, giver SignerID) {
	entry := r.roster.Entry(slot)
	entry.Binding = entry.Binding.Retagged(tags, uint16(giver), r.height)
	r.roster.Set(slot, entry)
	r.summary.Extension.Retagged, effect.Bound = r.height, append(effect.Bound, slot)
}

// EndsGrant reports whether a hand-over, which may be nil, ends a tag that its signer gave.
func (h *HandOver) EndsGrant(g roster.Grant) bool { return h.stolen() && g.Height > h.CutOff.Height }

// HonouredTags returns a binding's tags, less those that a stolen signer gave after its cut-off.
func (a *Authority) HonouredTags(b roster.Binding) roster.Tags {
	return b.TagsWithout(func(g roster.Grant) bool { return a.handOver(SignerID(g.Giver)).EndsGrant(g) })
}

// endStolenGrants takes off the tags that the authority does not honour. They were never the machines' own, so no name keeps them.
func (r *run) endStolenGrants() {
	authority, latest := &r.summary.Authority, roster.Grant{Height: r.summary.Extension.Retagged}
	if !slices.ContainsFunc(authority.Signers, func(s Signer) bool { return s.HandOver.EndsGrant(latest) }) {
		return
	}
	effect := Effect{Kind: KindRetag}
	for slot := range r.roster.Slots() {
		entry := r.roster.Entry(slot)
		if tags := authority.HonouredTags(entry.Binding); entry.Occupied() && tags != entry.Binding.Tags {
			r.setTags(&effect, slot, tags, roster.Approvers)
		}
	}
	if len(effect.Bound) > 0 {
		r.effects = append(r.effects, effect)
	}
}

// codeUses codes an admission's TokenUses, and any tags. An admission without tags keeps the bytes that agents of 0.8.0 read.
func (a *Admission) codeUses(c *codec.Coder) {
	const hasTags = 1 << 32
	both := uint64(a.TokenUses)
	if a.Tags != "" {
		both += hasTags
	}
	codec.Uint(c, &both)
	if c.Decoding() {
		a.TokenUses, a.Tags = uint32(both&math.MaxUint32), ""
	}
	if both < hasTags {
		return
	}
	a.Tags.Code(c)
	if both >= 2*hasTags || a.Tags == "" {
		c.Reject("an admission's tags are not in their one form")
	}
}

// PairAt returns the checkpoint whose access rules apply between two members, and the binding of each. That is the older of the two
// at which their entries are proved, since newer rules may count on tags that have not arrived. It is the newest if no tag has changed since.
func (s *Sight) PairAt(a, b Target) (at *Sight, ofA, ofB roster.Binding) {
	at = s.At(a.Slot)
	if other := s.At(b.Slot); other.Height() < at.Height() {
		at = other
	}
	binding := func(t Target) roster.Binding {
		for _, proof := range []*Sight{at, s.At(t.Slot)} {
			if entry, known := proof.Known.Entry(t.Slot); known && t.occupies(entry) {
				return entry.Binding
			}
		}
		return roster.Binding{}
	}
	ofA, ofB = binding(a), binding(b)
	for newer := s; newer != at; newer = newer.earlier {
		if newer.Summary.Extension.Retagged <= at.Height() && at.Precedes(&newer.Trail) {
			return newer, ofA, ofB
		}
	}
	return at, ofA, ofB
}

// hasLastRulesFor reports whether pairs that are proved at an older checkpoint would go back to earlier rules without this one.
// That is so if PairAt gives them this checkpoint's rules, and a change of tags keeps it from giving them the next one's.
func (s *Sight) hasLastRulesFor(older, next *Sight) bool {
	return s.Summary.Extension.Retagged <= older.Height() && next.Summary.Extension.Retagged > older.Height() &&
		s.Settings().AccessRules != older.Settings().AccessRules
}
