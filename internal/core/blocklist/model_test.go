package blocklist_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/trust"
	"meshlock/internal/sim/simtest"
)

var (
	modelSteps = flag.Int("model.steps", 4, "try every run of this many steps; each further step takes about 12 times as long")
	modelRuns  = flag.Uint64("model.runs", 300, "try this many random runs")
)

var settings = map[string]*setting{
	"honest signers":    {approvers: true, secondSigner: true},
	"a stolen signer":   {approvers: true, secondSigner: true, thief: true},
	"a restored signer": {approvers: true, secondMachine: true, restores: true},
	"a fork":            {approvers: true, secondMachine: true, forks: true},
}

// admits is a node's whole verdict on an identity.
func (w *world) admits(n *modelNode, machine int) bool {
	k := n.Credential(w.machines[machine])
	return k != nil && n.State.Current(k) == nil && n.list.Refuses(k) == nil
}

// enforces wants the list itself to have an unsealed statement, since a suspension that hides its loss may end.
func (w *world) enforces(n *modelNode, i int) bool {
	machine := w.signed[i].machine
	if n.acted.has(i) {
		return !w.admits(n, machine)
	}
	return n.list.Blocks(n.Credential(w.machines[machine]).Target())
}

// broken returns the property that the last step has broken, or "". It brings each node's debts up to date.
func (w *world) broken() string {
	for node := range w.nodes {
		n := &w.nodes[node]
		held := map[trust.Ticket]int{}
		for i, s := range w.signed {
			enforced := s.shutsOut() && n.list.Enforces(s.denial.ID())
			if enforced && s.hold() != nil && s.hold().Signer == subject {
				held[s.hold().Ticket]++
			}
			if k := n.Credential(w.machines[s.machine]); !s.byThief && (n.acted.has(i) || enforced && k != nil && k.Target() == s.target && n.list.Blocks(s.target)) {
				n.owes |= 1 << i
			}
			if n.owes.has(i) && w.excused(n, i) {
				n.owes &^= 1 << i
			}
			if n.owes.has(i) && !w.enforces(n, i) && !w.voided(n, i) {
				return fmt.Sprintf("node %d stops enforcing %s, and nobody decided that", node, s.name)
			}
		}
		for ticket, count := range held {
			if count > 1 || ticket >= n.newest.State.Summary.Tickets(subject).Next || ticket < n.State.Summary.Tickets(subject).Burnt {
				return fmt.Sprintf("node %d has more holds than there are tickets", node)
			}
		}
	}
	return w.clone().drain()
}

// excused lists every decision that lets a node stop enforcing a statement. Only the last of them is nobody's, and that one is reported.
func (w *world) excused(n *modelNode, i int) bool {
	s, summary := w.signed[i], &n.State.Summary
	k := n.Credential(w.machines[s.machine])
	switch h := s.hold(); {
	case n.acted.has(i):
		return n.undone.has(i)
	case n.carried.has(i) && (summary.Extension.Dismissed > n.dismissed || k == nil || s.suspend && n.standing(k).Holder != 0):
		return true
	case n.carried.has(i) && !n.list.Enforces(s.denial.ID()) && (h == nil || !n.rivalled(w, h)):
		return false
	case k == nil || k.Target() != s.target: // the machine has gone, and only approvers can bring it back
		return true
	case h == nil:
		return summary.Dismisses(s.update.Warrant.Epoch) || s.suspend && n.State.Fulfils(s.update.Revocation, 0)
	case h.Ticket < summary.Tickets(h.Signer).Burnt:
		return true
	default:
		reported := slices.ContainsFunc(n.list.Cases(), func(c blocklist.Case) bool { return c.Machine.Slot == k.Slot })
		return s.suspend && n.rivalled(w, h) && (reported || n.standing(k).Times > 0)
	}
}

// rivalled reports whether the node's log has spent a hold's ticket, for which another hold was signed too.
func (n *modelNode) rivalled(w *world, h *trust.Hold) bool {
	return n.State.Summary.Tickets(h.Signer).Spent(h.Ticket) && w.those(func(s *statement) bool {
		return s.hold() != nil && s.hold() != h && s.hold().Signer == h.Signer && s.hold().Ticket == h.Ticket
	}) != 0
}

// voided reports whether a node has the removal and release of an unsealed hold's signer.
func (w *world) voided(n *modelNode, i int) bool {
	h := w.signed[i].hold()
	return h != nil && h.Signer == subject && !n.acted.has(i) && w.those(func(s *statement) bool {
		change := s.update.Change
		return change != nil && len(change.Burn) > 0 && change.Authority.Active(subject) == nil && n.list.Enforces(s.denial.ID())
	}) != 0
}

// drain heals the network under an honest leader. Each node must then agree with the log, or report trouble
// that the log does not have sealed. A dismissal and a release must end all that.
func (w *world) drain() string {
	if w.lost.log != nil && !w.healed && !w.heal() {
		return "the fork does not heal"
	}
	for round := range 3 {
		w.settle()
		troubled := false
		for i := range w.nodes {
			n := &w.nodes[i]
			trouble := n.list.Trouble()
			troubled = troubled || len(trouble.Stale)+len(trouble.Unremoved) > 0
			if w.lost.log == nil && n.acted&w.those(func(s *statement) bool { return s.shutsOut() && n.list.Enforces(s.denial.ID()) }) != 0 {
				return fmt.Sprintf("node %d keeps a statement that the log has sealed", i)
			}
		}
		if !troubled {
			return w.disagreement()
		}
		if w.dismiss(); round == 0 {
			w.grow(w.top().thenChange("burn", func(c *trust.Change) { c.Burn = []trust.SignerID{subject} }))
		}
	}
	return "trouble outlasts its dismissal"
}

// settle passes denials both ways, and seals the leader's, until nothing changes.
func (w *world) settle() {
	for busy := true; busy; {
		busy = w.catchUp()
		for from := range w.nodes {
			for _, outcome := range w.nodes[1-from].list.Add(w.top().Verifier, w.nodes[from].list.Open()...) {
				busy = busy || outcome.News
			}
		}
		for _, d := range w.nodes[0].list.Open() {
			busy = w.seal(slices.IndexFunc(w.signed, func(s *statement) bool { return s.denial == d })) || busy
		}
	}
}

func (w *world) disagreement() string {
	for i := range w.nodes {
		if n := &w.nodes[i]; len(n.list.Open()) > 0 {
			return fmt.Sprintf("node %d has a denial that is never sealed, and reports nothing", i)
		}
		for m, machine := range w.machines {
			if k := w.top().Credential(machine); k != nil && w.top().State.Current(k) == nil && !w.admits(&w.nodes[i], m) {
				return fmt.Sprintf("node %d blocks a machine that the log trusts, and reports nothing", i)
			}
		}
	}
	return ""
}

// key is the same for two worlds that have the same future.
func (w *world) key() string {
	var key strings.Builder
	fmt.Fprintf(&key, "%v %p %v", w.used, w.lost.log, w.healed)
	for _, s := range w.signed {
		fmt.Fprintf(&key, " %x", s.update.Hash())
	}
	for _, n := range w.nodes {
		kept := w.those(func(s *statement) bool { return s.denial != nil && n.list.Get(s.denial.ID()) != nil })
		fmt.Fprintf(&key, " %p %p %d %d %d %d %d %d", n.log, n.newest, n.acted, n.undone, n.owes, n.carried, kept, n.list.Len())
	}
	return key.String()
}

// starts returns worlds whose first machine is a member, suspended, and revoked.
func starts(s *setting) (worlds []*world) {
	first, machines := firstLog()
	worlds = append(worlds, newWorld(s, first, machines))
	for _, u := range []trust.Update{first.Suspension(subject, 0, machines[0]).Update(nil), first.Revoke(subject, machines[0])} {
		w := newWorld(s, first, machines)
		w.sign(w.top(), statement{name: "#0", target: first.Credential(machines[0]).Target(), suspend: u.Hold.Suspend}, u)
		w.seal(0)
		w.catchUp()
		w.image = w.top()
		worlds = append(worlds, w)
	}
	return worlds
}

func TestEveryShortRunKeepsTheProperties(t *testing.T) {
	depth := *modelSteps
	if testing.Short() {
		depth--
	}
	for name, s := range settings {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			seen := map[string]int{}
			var visit func(w *world, trace []string)
			visit = func(w *world, trace []string) {
				for _, step := range w.steps() {
					next, left := w.clone(), depth-len(trace)+1
					if !step.do(next) {
						continue
					}
					trace := append(slices.Clip(trace), step.name)
					if why := next.broken(); why != "" {
						t.Fatalf("%s:\n%s", why, strings.Join(trace, "\n"))
					}
					if key := next.key(); seen[key] < left {
						if seen[key] = left; left > 1 {
							visit(next, trace)
						}
					}
				}
			}
			for i, w := range starts(s) {
				visit(w, []string{fmt.Sprint("start ", i)})
			}
			t.Logf("%d states in %d steps", len(seen), depth)
		})
	}
}

func TestLongRandomRunsKeepTheProperties(t *testing.T) {
	runs := simtest.Seeds(*modelRuns)
	for name, s := range settings {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range runs {
				random := rand.New(rand.NewPCG(seed, 1))
				w, trace := starts(s)[seed%3], []string{fmt.Sprint("start ", seed%3)}
				for range 60 {
					steps := w.steps()
					step := steps[random.IntN(len(steps))]
					if strings.HasPrefix(step.name, "#") { // or a run would sign all that it may before anything else happens
						step = steps[random.IntN(len(steps))]
					}
					if !step.do(w) {
						continue
					}
					trace = append(trace, step.name)
					if why := w.broken(); why != "" {
						t.Fatalf("seed %d: %s:\n%s", seed, why, strings.Join(trace, "\n"))
					}
				}
			}
		})
	}
}
