package daemon

import (
	"fmt"
	"slices"
	"strings"

	"meshlock/internal/core/supersede"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
)

// logAlarms are those of a signer or a replica whose log is not the fleet's, or whose denials need a person.
func logAlarms(f *feed.Feed, directory *trust.Directory, linkKey trust.PublicKey) []string {
	alarms := denialAlarms(f.Sight(), f.Blocklist().Trouble())
	if f.Forked() {
		alarms = append(alarms, forkAlarm)
	} else if height := f.Rival(); height > 0 {
		alarms = append(alarms, fmt.Sprintf("fork: another block than this server's is sealed at height %d. A server that holds the seal of its own has the evidence", height))
	}
	alarms = append(alarms, branchAlarms(f)...)
	lost := f.Lost()
	if lost == nil {
		return alarms
	}
	own := f.State().Height()
	if lost.Superseding {
		return append(alarms, fmt.Sprintf("fork: sealed block %d has superseded the branch that this server is on, so it has stopped. Start it with an empty store", lost.Height()))
	}
	if wasRemoved(&lost.Trail, linkKey) { // it may no longer read the log, so no block that it lacks is lost
		return alarms
	}
	if f.Fetching() {
		return append(alarms, fmt.Sprintf("gap: blocks %d to %d are sealed, and a node is slowly sending them. This server goes on once they have come", own+1, lost.Height()))
	}
	return append(alarms, fmt.Sprintf("gap: blocks %d to %d are sealed, but no node that this server can reach has them, so it has stopped. "+
		"Start a server whose disk has them. If none has, and no server's height rises, run `meshlock recover` on a signer", own+1, lost.Height()))
}

// wasRemoved reports whether a trail has named a server, and no longer does.
func wasRemoved(trail *trust.Trail, linkKey trust.PublicKey) bool {
	named := func(epoch trust.Checkpoint) bool { return epoch.Summary.Authority.Lists(linkKey) }
	return !trail.Authority().Lists(linkKey) && slices.ContainsFunc(trail.Epochs, named)
}

// branchAlarms name the other branches of the log that machines are on, until the log has superseded them.
func branchAlarms(f *feed.Feed) (alarms []string) {
	live := &f.State().Trail
	for _, rival := range f.Branches() {
		remedy := "The signers carry over its revocations and supersede it, with no approval"
		changes := supersede.Unrepeated(live, &rival.Trail)
		if !supersede.Convinces(live.Authority(), live.Authority().ActiveIDs(), rival.Authority()) {
			remedy = "Too few of its signers are signers here, so its machines must join again, unless the others still have their keys and run"
			if len(changes) > 0 {
				remedy += ". Its changes that have not been repeated are: " + strings.Join(changes, "; ")
			}
		} else if !live.Authority().HasTickets() {
			remedy = "They stay there until the network has switched to version 4 of the rules"
		} else if len(changes) > 0 {
			remedy = "They stay there until approvers have repeated what was changed on it: " + strings.Join(changes, "; ")
		}
		alarms = append(alarms, fmt.Sprintf("branch: machines are at height %d of a branch that left this log after height %d. %s. "+
			"Every token, permit and open proposal from before the fork ends", rival.Height(), f.PartingOf(rival).Likely, remedy))
	}
	if height, sealers := f.Foreign(); height > 0 {
		alarms = append(alarms, fmt.Sprintf("branch: a node has shown height %d of a branch that too few of the current signers have sealed: %s. It is not superseded. "+
			"If the servers were restored, its machines must join again. Otherwise remove those signers as stolen", height, strings.Join(sealers, ", ")))
	}
	return alarms
}
