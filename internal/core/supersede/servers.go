package supersede

import (
	"fmt"
	"maps"
	"slices"

	"meshlock/internal/core/trust"
)

// The keys of a server or relay that a lost branch added may be lost too, so approvers may add another in its place.

// Convinces reports whether some signers of the live log are a quorum of a rival's. Its machines move on no other word.
func Convinces(live *trust.Authority, signers []trust.SignerID, rival *trust.Authority) bool {
	votes := 0
	for _, id := range signers {
		key := live.Signers[id].SealingKey
		if theirs, found := rival.Find(key); found && rival.Signers[theirs].SealingKey == key && live.Weight(id) > 0 {
			votes += rival.Weight(theirs)
		}
	}
	return votes >= rival.Quorum()
}

// replaced reports whether the live log has added a signer of some name since the branches parted.
func replaced(name string, base, live *trust.Authority) bool {
	return slices.ContainsFunc(live.Signers[len(base.Signers):], func(s trust.Signer) bool { return s.Name == name })
}

// A crew is the replicas or the relays. Members gives each one's addresses, by its key.
type crew struct {
	noun, change string
	members      func(*trust.Summary) map[trust.PublicKey]string
}

var crews = []crew{
	{"replica", "set the replicas", func(s *trust.Summary) map[trust.PublicKey]string {
		members := map[trust.PublicKey]string{}
		for _, replica := range s.Authority.Coordinators {
			members[replica.Key] = replica.Address
		}
		return members
	}},
	{"relay", "name the relays", func(s *trust.Summary) map[trust.PublicKey]string {
		members := map[trust.PublicKey]string{}
		for _, relay := range s.Extension.Settings.Relays {
			members[relay.Machine.Identity] = fmt.Sprint(relay.Places())
		}
		return members
	}},
}

// unrepeated names the rival's changes of a crew that one epoch of the live log lacks.
func (c crew) unrepeated(base, rival, live *trust.Summary) (changes []string) {
	before, theirs, ours := c.members(base), c.members(rival), c.members(live)
	for key, was := range before {
		switch want, kept := theirs[key]; {
		case !kept && ours[key] != "":
			changes = append(changes, fmt.Sprintf("remove the %s at %s", c.noun, ours[key]))
		case kept && want != was && ours[key] == was:
			changes = append(changes, fmt.Sprintf("move the %s at %s to %s", c.noun, was, want))
		}
		delete(theirs, key)
		delete(ours, key)
	}
	lacking := len(theirs) - len(ours)
	maps.DeleteFunc(theirs, func(key trust.PublicKey, _ string) bool { return ours[key] != "" })
	for _, address := range slices.Sorted(maps.Values(theirs))[:max(0, lacking)] {
		changes = append(changes, fmt.Sprintf("add the %s at %s, or a new one in its place", c.noun, address))
	}
	slices.Sort(changes)
	return changes
}
