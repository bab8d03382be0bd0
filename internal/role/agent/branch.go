package agent

import (
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/wire"
)

// branchReportLasts leaves the servers time to fetch the roster, and to supersede the branch.
const branchReportLasts = 20 * time.Second

// A branchReport shows the machine's head to the replicas, once it has met another branch of the log.
// It cannot tell which of the two the servers are on. They ignore a head of their own.
type branchReport struct {
	call *client.Call
	// parted is the head that is being shown.
	parted trust.Head
}

func (a *Agent) reportBranch() {
	head, r := a.State(), &a.branchReport
	if r.call != nil {
		return
	}
	r.parted, r.call = head.Head(), a.client.Ask(func(uint64) wire.Message { return feed.BranchOf(head) }, func(wire.Message) bool { return false })
	call := r.call
	a.env.After(branchReportLasts, func() {
		if r.call == call {
			r.end()
		}
	})
}

// follow ends the report once the machine's head has moved. The servers can fetch only the roster that it holds now.
func (r *branchReport) follow(head *trust.State) {
	if head.Head() != r.parted {
		r.end()
	}
}

func (r *branchReport) end() {
	r.call.Cancel()
	r.call = nil
}

// undone reports whether a credential that is older than the machine's own is its current one again,
// because the rotation or re-vouch that replaced it was on a branch that the log has superseded.
func (a *Agent) undone(older *trust.Credential) bool {
	return a.head.Shows(older) && len(a.head.Summary.Extension.Lineage.Superseded) > 0
}
