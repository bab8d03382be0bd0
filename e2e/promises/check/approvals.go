package check

import (
	"cmp"
	"slices"
	"time"

	"meshlock/e2e/promises/record"
)

// approvalsNeeded is the default for a workload's four or five signers.
const approvalsNeeded = 2

// approvals is the rule that an approved update has enough approvers, and that no signer approves unasked.
func (h *history) approvals(r *Result) {
	h.eachUpdate(func(height uint64, u record.Update) {
		if u.Proposal == "" {
			return
		}
		r.expect(len(slices.Compact(slices.Clone(u.Approvers))) >= approvalsNeeded, "the %s at height %d has the approvers %v", u.Kind, height, u.Approvers)
		for _, id := range u.Approvers {
			name := h.authorityAt(height).Signers[id]
			r.expect(h.hadApproved(name, u, height), "%s is an approver of the %s at height %d, and was never asked to be", name, u.Kind, height)
		}
	})
}

// hadApproved reports whether a signer was told to approve a proposal, or to make one that may have been this one.
func (h *history) hadApproved(name string, u record.Update, height uint64) bool {
	op, answered := u.Kind, 0
	if u.Kind == "authority-change" {
		op = record.Propose
	}
	for _, e := range slices.Concat(h.of[record.Call], h.of[record.Answer]) {
		switch {
		case e.Node != name || e.Began > h.builtBy(height):
		case e.Op == record.Approve && e.Subject == u.Proposal, e.Proposal == u.Proposal:
			return true
		case e.Op != op || op != record.Propose && !affects(u, op, e.Subject):
		case e.Kind == record.Call:
			answered--
		case e.Proposal != "" || e.Exit != record.Unavailable && e.Exit != record.Abandoned:
			answered++
		}
	}
	return answered < 0
}

// discards is the rule that an approval which was taken back never counts.
func (h *history) discards(r *Result) {
	for _, e := range h.of[record.Answer] {
		if e.Op != record.Discard || e.Exit != 0 || e.State != record.Retracted {
			continue
		}
		counted := false
		h.eachUpdate(func(height uint64, u record.Update) {
			others := slices.DeleteFunc(slices.Clone(u.Approvers), func(id int) bool { return h.authorityAt(height).Signers[id] == e.Node })
			counted = counted || u.Proposal == e.Subject && len(others) < approvalsNeeded
		})
		r.expect(!counted, "%s took back its approval of %s at %s, and the log has that proposal by it", e.Node, e.Subject, e.At)
	}
}

// A purse is what the log says of one signer's budget.
type purse struct {
	spent   int
	burnt   bool
	tickets []uint64
	// changed is when a ticket was last spent from a full budget, or came back.
	changed record.Time
}

// replayBudgets passes each update with its signer's purse from before it, and then each height with all the purses.
func (h *history) replayBudgets(update func(height uint64, u record.Update, p *purse, perDay int), after func(height uint64, purses map[int]*purse, perDay int)) {
	purses, perDay := map[int]*purse{}, 0
	of := func(id int) *purse {
		if purses[id] == nil {
			purses[id] = new(purse)
		}
		return purses[id]
	}
	for height, block := range h.log {
		for _, u := range block.Updates {
			p := of(u.Signer)
			update(uint64(height), u, p, perDay)
			if u.Alone && p.spent == 0 || u.Kind == ticketReturn {
				p.changed = block.Time
			}
			if u.Ticket != nil {
				p.tickets = append(p.tickets, *u.Ticket)
			}
			if u.Alone {
				p.spent++
			} else if u.Kind == ticketReturn {
				p.spent--
			}
			for _, id := range u.Burn {
				of(id).burnt = true
			}
			for _, id := range u.Refill {
				of(id).spent, of(id).burnt = 0, false
			}
			perDay = cmp.Or(u.ReturnsPerDay, perDay)
		}
		after(uint64(height), purses, perDay)
	}
}

const ticketReturn = "return-ticket"

func (p *purse) left(budget int) int {
	if p == nil {
		return budget
	} else if p.burnt {
		return 0
	}
	return budget - p.spent
}

// tickets is the rule that one signer blocks one machine for each of its tickets, and that every node shows what is left.
func (h *history) tickets(r *Result) {
	var budgets [][]int
	h.replayBudgets(func(height uint64, u record.Update, p *purse, _ int) {
		if u.Alone {
			r.expect(p.left(h.authorityAt(height).Budget) > 0 && (u.Ticket == nil || !slices.Contains(p.tickets, *u.Ticket)),
				"the %s by signer %d at height %d has no ticket of its own", u.Kind, u.Signer, height)
		}
	}, func(height uint64, purses map[int]*purse, _ int) {
		authority := h.authorityAt(height)
		left := make([]int, len(authority.Signers))
		for id := range left {
			if _, removed := authority.CutOffs[id]; !removed {
				left[id] = purses[id].left(authority.Budget)
			}
		}
		budgets = append(budgets, left)
	})
	for _, e := range h.of[record.Status] {
		if e.Budgets != nil && e.Height < uint64(len(budgets)) {
			want := slices.Clone(budgets[e.Height])
			for id := range min(len(want), len(e.Budgets)) {
				// A removal or a release freezes the key before it is sealed.
				if e.Budgets[id] == 0 && e.Denials > 0 && slices.ContainsFunc(budgets[e.Height:], func(later []int) bool { return later[id] == 0 }) {
					want[id] = 0
				}
			}
			r.expect(slices.Equal(e.Budgets, want), "%s showed the budgets %v at height %d, and the log gives %v", e.Node, e.Budgets, e.Height, want)
		}
	}
}

// returns is the rule that spent tickets come back, no sooner than the rate allows, and all of them once the network is idle.
func (h *history) returns(r *Result) {
	h.replayBudgets(func(height uint64, u record.Update, p *purse, perDay int) {
		if u.Kind == ticketReturn {
			interval, waited := 24*time.Hour/time.Duration(cmp.Or(perDay, h.authorityAt(height).Budget)), h.builtBy(height).Since(p.changed)
			r.expect(p.spent > 0 && !p.burnt && waited >= interval, "signer %d got a ticket back at height %d, after %v, with %d spent", u.Signer, height, waited, p.spent)
		}
	}, func(height uint64, purses map[int]*purse, perDay int) {
		if height+1 == uint64(len(h.log)) && perDay > 0 && len(h.of[record.Idle]) > 0 {
			for id, p := range purses {
				_, removed := h.authorityAt(height).CutOffs[id]
				r.expect(removed || p.burnt || p.spent == 0, "signer %d was still owed %d tickets at the end", id, p.spent)
			}
		}
	})
}
