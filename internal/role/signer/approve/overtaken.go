package approve

import (
	"slices"
	"time"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/role/signer/retry"
	"meshlock/internal/role/signer/shelf"
)

// Another change may end a denial's epoch before the denial is sealed. No signer approves it again. Each that took it in time
// votes for its effect on machines, and the votes of a quorum seal that. The removal of the key itself takes new approvals.

const (
	// carryEvery is how often a signer repeats those votes, and carryAtOnce for how many denials it votes each time.
	carryEvery  = time.Second
	carryAtOnce = 8
	// crossing is how long after a change a signer still takes a proposal that was completed as the change was on its way.
	// Only the last approver would otherwise have that. A thief gains nothing, since he could have completed it a moment earlier.
	crossing = time.Second
	// votesTake is how long a command waits for the heal before it says that the proposal was overtaken.
	votesTake = 3 * time.Second
)

type lateness struct {
	// epoch and heals are those of the last head. A denial of the epoch before is taken until closes.
	epoch  uint32
	heals  uint64
	closes time.Duration
	// turn is where the next votes begin. It goes round, since a quorum may lack the first denials.
	turn int
	// timer is set while any denial is overtaken.
	timer node.Timer
	waits []voteWait
	// reported has the overtaken denials that other signers have sent. It blocks nobody.
	reported *blocklist.List
	sparings []*sparing
}

// A voteWait is the commands that wait for the effect of an overtaken denial.
type voteWait struct {
	held    *shelf.Held
	waiters []func(ledger.Receipt, error)
	until   time.Duration
}

// awaitsVotes reports whether the votes can still change the outcome of a settled proposal.
func (a *Approver) awaitsVotes(h *shelf.Held) bool {
	return h.Missing() == 0 && (h.Change() == nil && a.enforced(h) || a.spares(h))
}

func (a *Approver) awaitVotes(h *shelf.Held, waiters []func(ledger.Receipt, error)) {
	a.late.waits = append(a.late.waits, voteWait{h, waiters, a.view.Env.Uptime() + votesTake})
}

func (a *Approver) endVoteWaits() {
	waits := a.late.waits
	a.late.waits = nil
	for _, w := range waits {
		if a.awaitsVotes(w.held) && a.view.Env.Uptime() < w.until {
			a.late.waits = append(a.late.waits, w)
			continue
		}
		receipt, err := a.outcome(w.held)
		retry.Tell(w.waiters, receipt, err)
	}
}

// followEpoch votes at once when a new head has voided the earlier votes.
func (a *Approver) followEpoch() {
	a.late.reported.Advance(a.view.Feed.Sight())
	epoch, heals := a.view.Head().Authority().Epoch, a.view.Head().Healed().Count
	if epoch == a.late.epoch && heals == a.late.heals && a.late.timer != nil {
		return
	}
	if epoch != a.late.epoch {
		a.late.closes = a.view.Env.Uptime() + crossing
	}
	a.late.epoch, a.late.heals, a.late.turn = epoch, heals, 0
	a.carryOut()
}

// carryOut votes for what the log lacks of some overtaken denials.
func (a *Approver) carryOut() {
	if a.late.timer != nil {
		a.late.timer.Stop()
	}
	if a.late.timer = nil; !a.view.Head().Authority().HasTickets() {
		return
	}
	a.cfg.Sealer.TellSuspects()
	var heals []*trust.Heal
	add := func(name trust.Hash, ends []trust.HealEnd) {
		if len(ends) > 0 {
			heals = append(heals, trust.HealOf(name, ends[:min(len(ends), trust.MaxItems)]))
		}
	}
	overtaken := a.view.Denials().Overtaken()
	for _, d := range overtaken {
		add(d.Name, d.Ends(a.view.Ledger.Directory()))
	}
	for _, d := range a.heardOf().Overtaken() {
		add(d.Name, a.repeated(d))
	}
	a.reviewSparings(add)
	for range min(len(heals), carryAtOnce) {
		a.cfg.Sealer.VoteFor(heals[a.late.turn%len(heals)])
		a.late.turn++
	}
	if len(overtaken)+len(heals)+len(a.late.waits) > 0 {
		a.late.timer = a.view.Env.After(carryEvery, a.carryOut)
	}
	a.endVoteWaits()
}

// distrusts reports whether voters would leave a signer's approval of a proposal out of the count.
func (a *Approver) distrusts(h *shelf.Held, id trust.SignerID) bool {
	suspects := a.view.Denials().Suspects()
	return slices.Contains(suspects, id) && !h.ActsAtOnce() && h.Authority().CanApproveWithout(suspects)
}
