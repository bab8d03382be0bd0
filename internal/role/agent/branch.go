package agent

import (
	"time"

	"meshlock/internal/core/lineage"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent/store"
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

// superseded ends a machine that only its own branch has admitted. No server knows it, so it would get no page that shows its end.
func (a *Agent) superseded(by *trust.Trail) {
	shared, own := lineage.SharedAtMost(a.State().Lineage(), by.Lineage()), a.self.credential
	if own == nil || a.self.gone || own.Admitted <= shared {
		return
	}
	a.env.Log().Error("this machine's admission was lost when the servers were restored: it must join again", "admitted", own.Admitted, "shared", shared)
	a.depart()
	a.reconsider()
	a.settle()
}

// checkBranch follows a change of head, before that is enforced. A machine that has lost a head, and is back at its
// height on another branch, may still lack a revocation that it once enforced. So it goes on to wait for the signers.
func (w *lossWait) checkBranch(last *trust.Sight) {
	a, journal := w.agent, w.agent.kept.journal
	lost := journal.Branch()
	isBack := last.Height() < lost.Last && lost.Last <= min(a.floor, a.head.Height())
	if !isBack || a.head.Lineage().Continues(lost) {
		return
	}
	a.undecided = nil
	journal.Owe(store.Owed{Unknown: true, Height: journal.Owed().Height})
	if w.tally == nil {
		a.env.Post(w.start)
	}
}

// undone reports whether a credential that is older than the machine's own is its current one again,
// because the rotation or re-vouch that replaced it was on a branch that the log has superseded.
func (a *Agent) undone(older *trust.Credential) bool {
	return a.head.Shows(older) && a.head.Overtakes() > 0
}
