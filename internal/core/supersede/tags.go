package supersede

import (
	"fmt"
	"slices"

	"meshlock/internal/core/trust"
)

// maxNamedRetags is how many machines UnrepeatedTags names.
const maxNamedRetags = 20

// UnrepeatedTags is Unrepeated for machines' tags. Heads show only whether the rival changed any after the branches
// parted. If it did, each machine of both branches must have the rival's tags, even one that the live log has changed since.
// That leaves out the tags that a stolen signer's removal has ended.
func UnrepeatedTags(live, rival *trust.State) (changes []string) {
	if rival.Summary.Extension.Retagged <= Shared(&live.Trail, &rival.Trail) {
		return nil
	}
	count := 0
	for slot := range rival.Roster.Depots() {
		theirs, ours := rival.Roster.Entry(slot).Binding, live.Roster.Entry(slot)
		machine, want := trust.Retag{Host: theirs.Host, Identity: theirs.Identity}, rival.Settings().TagNames(live.Authority().HonouredTags(theirs))
		if !machine.Names(ours) || slices.Equal(live.Settings().TagNames(ours.Binding.Tags), want) {
			continue
		}
		count++
		if count <= maxNamedRetags {
			changes = append(changes, fmt.Sprintf("set the tags of %s to %v", trust.HostAddress(theirs.Host), want))
		}
	}
	if count > maxNamedRetags {
		changes = append(changes, fmt.Sprintf("set the tags of %d more machines", count-maxNamedRetags))
	}
	return changes
}
