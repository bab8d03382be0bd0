package scenario

import (
	"maps"
	"slices"
)

// The bounds of Fleet.Tags. The most make 1,300 rules.
const minTags, maxTags = 4, 50

// ForbiddenShare says that one exchange in so many more is between machines that the rules keep apart.
const ForbiddenShare = 20

// A TagPair is the tags of a caller and a callee.
type TagPair struct{ From, To int }

// A Reach is the pairs of tags that may talk outside the data centre.
type Reach map[TagPair]bool

// FirstReach lets each tag call itself, and half of the others.
func FirstReach(seed int64, tags int) Reach {
	reach, random := Reach{}, Rand(seed, "reach")
	for from := range tags {
		reach[TagPair{from, from}] = true
		others := slices.DeleteFunc(random.Perm(tags), func(to int) bool { return to == from })
		for _, to := range others[:tags/2] {
			reach[TagPair{from, to}] = true
		}
	}
	return reach
}

// A RulesChange is what one change_rules event does, and the reach after it.
type RulesChange struct {
	Removed, Added []TagPair
	Reach          Reach
}

// RulesChanges returns them by the index of their event. No pair changes twice.
func (s *Scenario) RulesChanges() map[int]RulesChange {
	first, changes := FirstReach(s.Seed, s.Fleet.Tags), map[int]RulesChange{}
	unchanged := map[bool][]TagPair{}
	for _, n := range Rand(s.Seed, "changes of rules").Perm(s.Fleet.Tags * s.Fleet.Tags) {
		if pair := (TagPair{n / s.Fleet.Tags, n % s.Fleet.Tags}); pair.From != pair.To {
			unchanged[first[pair]] = append(unchanged[first[pair]], pair)
		}
	}
	taken := 0
	for i, e := range s.Events {
		if e.Do == ChangeRules {
			changes[i] = RulesChange{unchanged[true][taken:][:e.Count], unchanged[false][taken:][:e.Count], maps.Clone(first)}
			taken += e.Count
		}
	}
	for i, change := range changes {
		for j, earlier := range changes {
			if s.Events[j].At <= s.Events[i].At {
				for _, pair := range slices.Concat(earlier.Removed, earlier.Added) {
					change.Reach[pair] = !first[pair]
				}
			}
		}
	}
	return changes
}

func (s *Scenario) validateRulesChange(p *problems, e Event) {
	pairs, together := 0, 0
	for _, other := range s.Events {
		if other.Do == ChangeRules {
			pairs += other.Count
		}
		if other.Do == ChangeRules && other.At == e.At {
			together++
		}
	}
	tags := s.Fleet.Tags
	if tags == 0 {
		p.addf("fleet.tags is missing")
	} else if forbidden := tags * (tags - 1 - tags/2); pairs >= forbidden {
		p.addf("the events add %d pairs of tags, and fleet.tags leaves only %d forbidden", pairs, forbidden)
	} else if together > 1 {
		p.addf("two changes of rules come at the same time")
	}
}
