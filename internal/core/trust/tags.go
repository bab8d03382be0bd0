package trust

import (
	"slices"

	"meshlock/internal/core/roster"
)

// A machine's tags are in its binding. One signer may give or take only the tags of which the settings name it a granter:
// by an admission, a re-vouch, a resumption or an Amendment. Approvers may give or take any.
// Every node checks that, so neither a quorum's seal nor a machine's own word adds a tag to a replayed log.
//
// The binding also says which signer gave each tag that came by an amendment, and when. A stolen signer's cut-off
// therefore ends those tags as it ends vouches, by the state alone, whatever blocks have been lost.

// TagSet returns some tags as a binding holds them.
func TagSet(ids ...TagID) roster.Tags {
	numbers := make([]uint16, len(ids))
	for i, id := range ids {
		numbers[i] = uint16(id)
	}
	return roster.NewTags(numbers...)
}

// TagIDs is the inverse of TagSet.
func TagIDs(tags roster.Tags) (ids []TagID) {
	for _, number := range tags.Numbers() {
		ids = append(ids, TagID(number))
	}
	return ids
}

// FindTag returns the number of the tag with a name.
func (s *Settings) FindTag(name string) (_ TagID, found bool) {
	name = FoldName(name)
	at := slices.IndexFunc(s.Tags, func(t Tag) bool { return FoldName(t.Name) == name })
	return TagID(max(at, 0)), at >= 0
}

// FindTags returns the tags that one machine is to have.
func (s *Settings) FindTags(names []string) (roster.Tags, error) {
	var ids []TagID
	for _, name := range names {
		id, found := s.FindTag(name)
		if !found {
			return "", ErrUnknownTag.with("%.70q", name)
		}
		ids = append(ids, id)
	}
	if tags := TagSet(ids...); tags.Valid() {
		return tags, nil
	}
	return "", ErrMalformed.with("a machine has at most %d tags", MaxMachineTags)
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

// HasTags reports whether the settings have each of some tags, and one machine can have them all.
func (s *Settings) HasTags(tags roster.Tags) bool {
	return tags == "" || tags.Valid() && int(slices.Max(tags.Numbers())) < len(s.Tags)
}

// Ungranted returns those of some tags that a signer may not give.
func (s *Settings) Ungranted(signer SignerID, tags roster.Tags) roster.Tags {
	return roster.NewTags(slices.DeleteFunc(tags.Numbers(), func(id uint16) bool {
		return int(id) < len(s.Tags) && slices.Contains(s.Tags[id].Granters, signer)
	})...)
}

// CheckGrant says which of some tags a signer may not give, if any.
func (s *Settings) CheckGrant(signer SignerID, tags roster.Tags) error {
	if lacking := s.Ungranted(signer, tags); lacking != "" {
		return ErrTagNotGranted.with("%q", s.TagNames(lacking))
	}
	return nil
}

func (r *run) mayGrant(signer SignerID, tags roster.Tags) bool {
	return tags == "" || r.summary.Extension.Settings.Ungranted(signer, tags) == ""
}

// refusesTokens keeps the holder of a token from choosing tags, or the depot of a machine that has some.
func (r *run) refusesTokens(signer SignerID, b *TokenBatch) Refusal {
	switch {
	case len(b.Tags) == 0 || !r.summary.Authority.HasTickets():
		return 0
	case !r.mayGrant(signer, TagSet(b.Tags...)):
		return ErrTagNotGranted
	case slices.ContainsFunc(b.Tokens, func(t TokenTerms) bool { return t.Depot == "" }):
		return ErrTokenNeedsDepot
	}
	return 0
}

// EndsGrant reports whether a hand-over, which may be nil, ends a tag that its signer gave.
func (h *HandOver) EndsGrant(g roster.Grant) bool { return h.stolen() && g.Height > h.CutOff.Height }

// HonouredTags returns a binding's tags, less those that a stolen signer gave after its cut-off.
func (a *Authority) HonouredTags(b roster.Binding) roster.Tags {
	if b.Grants == "" {
		return b.Tags
	}
	return b.Tags.Without(b.Grants.Tags(func(g roster.Grant) bool { return a.HandOver(SignerID(g.Giver)).EndsGrant(g) }))
}

// endStolenGrants takes off the tags that the authority does not honour. Its effect is of no item, and so comes last in its block.
func (r *run) endStolenGrants() {
	authority, latest := &r.summary.Authority, roster.Grant{Height: r.summary.Extension.Amended}
	if !slices.ContainsFunc(authority.Signers, func(s Signer) bool { return s.HandOver.EndsGrant(latest) }) {
		return
	}
	var slots []uint32
	for slot := range r.roster.Slots() {
		entry := r.roster.Entry(slot)
		if tags := authority.HonouredTags(entry.Binding); entry.Occupied() && tags != entry.Binding.Tags {
			r.retag(slot, tags)
			slots = append(slots, slot)
		}
	}
	if len(slots) > 0 {
		r.effects = append(r.effects, Effect{Kind: KindBind, Bound: slots})
	}
}

func (r *run) retag(slot uint32, tags roster.Tags) {
	entry := r.roster.Entry(slot)
	entry.Binding = entry.Binding.Retagged(tags, r.height)
	r.roster.Set(slot, entry)
	r.summary.Extension.Amended = r.height
}

// TagSets counts the machines that have each set of tags.
func (s *State) TagSets() map[roster.Tags]int {
	sets := map[roster.Tags]int{}
	for slot := range s.Roster.Depots() {
		sets[s.Roster.Entry(slot).Binding.Tags]++
	}
	return sets
}
