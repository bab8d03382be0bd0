package supersede

import (
	"fmt"
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
)

// Each branch numbers the tags that it adds, so branches are compared by the names of their tags.

// untags returns the tags of a live machine that the rival has taken from it. A roster does not name a depot, so
// a machine that the rival has moved loses all its tags if the access rules go by its depot, until a signer moves it again.
func (d *departures) untags(live roster.Entry) roster.Tags {
	slot, member := d.members[live.Binding.Identity]
	if !member || live.Binding.Tags == "" {
		return ""
	}
	theirs := d.rival.Roster.Entry(slot)
	amended := theirs.Binding.Amended
	lacked := amended > 0 && amended >= live.Binding.Amended && theirs.Occupant == live.Occupant
	if !lacked && (!d.parting.Fresh || amended <= d.parting.Likely) {
		return ""
	}
	settings := d.live.Settings()
	if d.movedAway(live, theirs) {
		return live.Binding.Tags
	}
	kept := d.rival.Settings().TagNames(theirs.Binding.Tags)
	return roster.NewTags(slices.DeleteFunc(live.Binding.Tags.Numbers(), func(tag uint16) bool {
		return slices.Contains(kept, settings.Tags[tag].Name)
	})...)
}

// movedAway reports whether a machine is in another depot on the rival, and the access rules go by its depot.
func (d *departures) movedAway(live, theirs roster.Entry) bool {
	if settings := d.live.Settings(); d.rules == nil {
		d.rules, _ = rules.Decode(settings.Tags, settings.Access())
	}
	return theirs.Depot != live.Depot && d.rules.ReadsDepotOf(live.Binding.Tags)
}

// unrepeatedAccess names the rival's changes of the access rules and of granters that no later epoch of the live log has.
func unrepeatedAccess(base, rival *trust.Summary, since []trust.Checkpoint) (changes []string) {
	was, want := &base.Extension.Settings, &rival.Extension.Settings
	repeated := func(same func(*trust.Summary) bool) bool {
		return slices.ContainsFunc(since, func(k trust.Checkpoint) bool { return same(&k.Summary) })
	}
	for _, tag := range want.Tags {
		theirs := grantersOf(rival, tag.Name)
		if id, found := was.FindTag(tag.Name); found && slices.Equal(was.Tags[id].Granters, tag.Granters) {
			continue
		}
		if same := func(s *trust.Summary) bool { return slices.Equal(grantersOf(s, tag.Name), theirs) }; !repeated(same) {
			changes = append(changes, fmt.Sprintf("set the granters of the tag %q to %q", tag.Name, theirs))
		}
	}
	if want.AccessRules == was.AccessRules {
		return changes
	}
	theirs := meaningOf(want)
	if !repeated(func(s *trust.Summary) bool { return slices.Equal(meaningOf(&s.Extension.Settings), theirs) }) {
		changes = append(changes, fmt.Sprintf("set the access rules to %q", theirs))
	}
	return changes
}

// grantersOf returns the names of a tag's granters, sorted. A signer that a lost branch added may be replaced by another of its name.
func grantersOf(s *trust.Summary, tag string) (names []string) {
	id, found := s.Extension.Settings.FindTag(tag)
	if !found {
		return nil
	}
	for _, granter := range s.Extension.Settings.Tags[id].Granters {
		if signer := s.Authority.Active(granter); signer != nil {
			names = append(names, signer.Name)
		}
	}
	slices.Sort(names)
	return names
}

// meaningOf says in words the mode, rules and tests of some settings.
func meaningOf(s *trust.Settings) []string {
	set, err := rules.Decode(s.Tags, s.Access())
	if err != nil || s.Abridged() {
		return []string{"those whose hash is " + s.AccessRules.String()}
	}
	words := []string{"mode " + set.Mode.String()}
	for _, rule := range set.Rules {
		rule.Name = "" // one that the file leaves out follows from the numbers of the tags
		words = append(words, "allow "+set.RuleWords(&rule))
	}
	for i := range set.Tests {
		words = append(words, "a test that "+set.TestWords(&set.Tests[i]))
	}
	return words
}
