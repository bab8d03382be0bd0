package daemon

import (
	"fmt"

	"meshlock/internal/protocol/feed"
)

// logAlarms are those of a signer or a replica whose log is not the fleet's, or whose denials need a person.
func logAlarms(f *feed.Feed) []string {
	alarms := denialAlarms(f.Sight(), f.Denials().Trouble())
	if f.Fork() != nil {
		alarms = append(alarms, forkAlarm)
	} else if height := f.Rival(); height > 0 {
		alarms = append(alarms, fmt.Sprintf("fork: another block than this server's is sealed at height %d. A server that holds the seal of its own has the evidence", height))
	}
	lost := f.Lost()
	if lost == nil {
		return alarms
	}
	own := f.State().Height()
	if lost.Rival && f.Fork() == nil {
		alarms = append(alarms, fmt.Sprintf("fork: sealed block %d is dated before this server's block %d, so they seem to be on rival chains", lost.Height(), own))
	}
	if f.Fetching() {
		return append(alarms, fmt.Sprintf("gap: blocks %d to %d are sealed, and a node is slowly sending them. This server goes on once they have come", own+1, lost.Height()))
	}
	return append(alarms, fmt.Sprintf("gap: blocks %d to %d are sealed, but no node that this server can reach has them, so it has stopped. "+
		"Start a server whose disk has them. If none has, and no server's height rises, run `meshlock recover` on a signer", own+1, lost.Height()))
}
