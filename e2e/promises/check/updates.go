package check

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/anishathalye/porcupine"

	"meshlock/e2e/promises/record"
)

// An acknowledgement is a command that said that an update is saved.
type acknowledgement struct {
	*record.Event
	// first is when that update was first asked for: a repeat returns the first receipt.
	first record.Time
	// height is the receipt's, or else where the log has the update. It is 0 if it has not.
	height uint64
}

// firstCalls has when each command was first given for each subject.
func (h *history) firstCalls() map[[2]string]record.Time {
	firsts := map[[2]string]record.Time{}
	for _, e := range h.of[record.Call] {
		firsts[[2]string{e.Op, e.Subject}] = cmp.Or(firsts[[2]string{e.Op, e.Subject}], e.At)
	}
	for _, e := range h.of[record.Answer] {
		if e.Op == record.Mistake && e.Exit == record.NeedsApprovals { // the signer knew of its release, and so made a proposal
			firsts[[2]string{record.Revoke, e.Subject}] = cmp.Or(firsts[[2]string{record.Revoke, e.Subject}], e.Began)
		}
	}
	return firsts
}

func (h *history) acknowledgements() (acks []acknowledgement) {
	firsts := h.firstCalls()
	for _, e := range h.of[record.Answer] {
		ack, m := acknowledgement{e, firsts[[2]string{e.Op, e.Subject}], e.Height}, h.machines[e.Subject]
		switch {
		case e.Exit != 0:
			continue
		case e.Op == record.Rotate:
			ack.first = h.firstTry(e)
			if m != nil && int(e.Generation) < len(m.keys) {
				ack.height = m.keys[e.Generation].height
			}
		case e.Op == record.Leave || e.Op == record.Revoke:
			if e.Op == record.Leave {
				m = m.lifeAt(forever)
			}
			// Either command may be answered with what the other did, which was then asked for by that one.
			if m != nil {
				cause := cmp.Or(firsts[[2]string{m.end.Kind, e.Subject}], never)
				ack.first, ack.height = min(ack.first, cause), cmp.Or(e.Height, m.gone)
			}
		case e.Op == record.Latest || e.Op == record.Fleet || e.Op == record.Amend: // their heights are no receipts
			continue
		case e.Height == 0: // it had nothing to do, or needs more approvals
			continue
		}
		acks = append(acks, ack)
	}
	return acks
}

// firstTry is the first call since the machine's last answered rotation. A machine
// whose disk went back rotates unasked, and a later call may be answered with that.
func (h *history) firstTry(answer *record.Event) record.Time {
	n := h.nodes[answer.Node]
	var first, answered record.Time
	for _, e := range h.rotations(n) {
		if e.At >= answer.At {
			break
		} else if e.Kind == record.Call {
			first = cmp.Or(first, e.At)
		} else if e.Exit == 0 {
			first, answered = 0, e.At
		}
	}
	for _, f := range n.faults {
		if f.how == record.Forget && f.to > answered {
			first = min(first, f.from)
		}
	}
	return first
}

// kept is P2: what was acknowledged is in the log, where the receipt said. That every final log agrees is checked with P3 and P6.
func (h *history) kept(r *Result) {
	for _, ack := range h.acks {
		r.expect(h.logged(ack), "the log lacks the %s of %s that %s acknowledged at %s (height %d, generation %d)",
			ack.Op, ack.Subject, ack.Node, ack.At, ack.Height, ack.Generation)
	}
}

func (h *history) logged(ack acknowledgement) bool {
	if ack.height == 0 || ack.height >= uint64(len(h.log)) {
		return false
	}
	block, m := h.log[ack.height], h.machines[ack.Subject]
	receipted := block.Head == ack.Head && (ack.Update == "" || slices.ContainsFunc(block.Updates, func(u record.Update) bool { return u.Hash == ack.Update }))
	switch ack.Op {
	case record.Join:
		return m != nil && m.keys[0].height == ack.height && int(ack.Generation) < len(m.keys) && m.keys[ack.Generation].key == ack.NodeKey
	case record.Rotate:
		return m.keys[ack.Generation].key == ack.NodeKey
	case record.Revoke:
		return m != nil && m.gone != 0 && m.gone <= ack.height && (receipted && ack.Height != 0 || h.goneByThen(m, ack))
	case record.Withdraw:
		return receipted
	case record.Suspend, record.Resume, record.Reinstate:
		return receipted && slices.ContainsFunc(block.Updates, func(u record.Update) bool { return u.Hash == ack.Update && u.Kind == ack.Op })
	case record.Approve:
		return receipted && slices.ContainsFunc(block.Updates, func(u record.Update) bool {
			return u.Proposal == ack.Subject || u.Proposal == "" && block.Authority != nil
		})
	}
	return true
}

// goneByThen stands for the receipt of a revocation that found its machine gone. The answer must name the sealed
// block that ended it, and the signer's next status must show a head of the log that holds that block.
func (h *history) goneByThen(m *machine, ack acknowledgement) bool {
	if ack.Height != 0 || !h.wentAsSaid(m, ack.Event) {
		return false
	}
	next := h.nodes[ack.Node].statusAfter(ack.At)
	if next == nil || next.Started > ack.Began {
		return true // it was killed first, and may have come back on another disk
	}
	return next.Height >= m.gone && next.Height < uint64(len(h.log)) && h.log[next.Height].Head == next.Head
}

// once is P2: the log repeats no update, and keeps each signer's and each machine's own order.
func (h *history) once(r *Result) {
	const gone = -1
	seen, lastOf, next := map[string]bool{}, map[string]string{}, map[string]int{}
	for height, block := range h.log {
		for _, u := range block.Updates {
			inOrder := !seen[u.Hash] && (u.Sequence == "" || u.Follows == lastOf[u.Sequence])
			seen[u.Hash], lastOf[u.Sequence] = true, u.Hash
			for signer := range h.authority[height].Signers {
				if u.Recovers { // which ends the admissions that were not sealed
					lastOf[fmt.Sprint(signer, "/0")] = u.Hash
				}
			}
			for _, effect := range u.Effects {
				switch due := next[effect.Machine]; u.Kind {
				case "admit", "rotate":
					inOrder, next[effect.Machine] = inOrder && int(effect.Generation) == due, due+1
				case "revoke", "leave":
					inOrder, next[effect.Machine] = inOrder && due > 0, gone
				case record.Suspend, record.Resume:
					inOrder = inOrder && due > 0
				case record.Reinstate:
					inOrder, next[effect.Machine] = inOrder && due == gone, 1
				}
			}
			r.expect(inOrder, "the %s %.16s at height %d is repeated or out of order", u.Kind, u.Hash, height)
		}
	}
}

// order is P2: an update that is asked for after another was acknowledged is in a later block, or the same.
func (h *history) order(r *Result) {
	var operations []porcupine.Operation
	for _, ack := range h.acks {
		operations = append(operations, h.operation(ack))
	}
	linearize(r, "the receipts", operations, porcupine.Model{
		Init: func() any { return uint64(0) },
		Step: func(top, ack, _ any) (bool, any) {
			return ack.(acknowledgement).height >= top.(uint64), ack.(acknowledgement).height
		},
	})
}

// life is a machine as its commands' answers describe it.
type life struct {
	joined, gone bool
	generation   uint32
}

// lifecycle is P2 without the log: each machine's answers fit one machine that
// joins, rotates to ever newer keys, and goes for good.
func (h *history) lifecycle(r *Result) {
	lives, answered := map[string][]porcupine.Operation{}, map[string]bool{}
	for _, ack := range h.acks {
		if slices.Contains([]string{record.Join, record.Rotate, record.Leave, record.Revoke}, ack.Op) {
			lives[ack.Subject] = append(lives[ack.Subject], h.operation(ack))
			answered[ack.Subject] = answered[ack.Subject] || ack.Op == record.Join
		}
	}
	for _, e := range h.of[record.Call] {
		if e.Op == record.Join && !answered[e.Subject] && lives[e.Subject] != nil {
			lives[e.Subject] = append(lives[e.Subject], porcupine.Operation{Input: acknowledgement{Event: e}, Call: int64(e.At.Add(-h.skew)), Return: int64(never)})
		}
	}
	for name, operations := range lives {
		linearize(r, "the answers about "+name, operations, porcupine.Model{
			Init: func() any { return life{} },
			Step: func(state, ack, _ any) (bool, any) { return state.(life).after(ack.(acknowledgement)) },
		})
	}
}

func (l life) after(ack acknowledgement) (bool, life) {
	switch ack.Op {
	case record.Join:
		return true, life{true, l.gone, l.generation}
	case record.Rotate:
		return l.joined && !l.gone && ack.Generation > l.generation, life{true, false, ack.Generation}
	}
	return l.joined, life{true, true, l.generation}
}

func (h *history) operation(ack acknowledgement) porcupine.Operation {
	return porcupine.Operation{Input: ack, Call: int64(ack.first.Add(-h.skew)), Return: int64(ack.At)}
}

func linearize(r *Result, what string, operations []porcupine.Operation, model porcupine.Model) {
	if len(operations) > 0 {
		verdict := porcupine.CheckOperationsTimeout(model, operations, 20*time.Second)
		r.expect(verdict == porcupine.Ok, "%s fit no single order: porcupine says %s", what, verdict)
		r.Checked += len(operations) - 1
	}
}

// reach is P2: each resident shows each acknowledged height within Reach, not counting its own faults.
func (h *history) reach(r *Result) {
	for _, n := range h.byRole[record.Resident] {
		joined := h.joined(n)
		for _, ack := range h.acks {
			from := max(ack.At, joined)
			later := n.statuses[sort.Search(len(n.statuses), func(i int) bool { return n.statuses[i].At >= from }):]
			i := slices.IndexFunc(later, func(e *record.Event) bool { return e.Height >= ack.height })
			if i < 0 {
				r.expect(false, "%s never showed height %d, which was acknowledged at %s", n.name, ack.height, ack.At)
				continue
			}
			took := later[i].At.Since(from) - ailing(from, later[i].At, "", n)
			r.Slowest = max(r.Slowest, took)
			r.expect(took <= Reach, "%s took %v to show height %d, which was acknowledged at %s", n.name, took, ack.height, ack.At)
		}
	}
}
