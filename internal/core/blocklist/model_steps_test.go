package blocklist_test

import (
	"fmt"
	"slices"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

// The model has two machines, a leader and a node that lags, each with a real List on a real log. Signers and approvers
// sign at either node's head. Any statement may reach either node or the log at any time, and again, or never.

const (
	// subject is the signer that may be stolen, restored, released or removed.
	subject, other trust.SignerID = 3, 2
	maxSigned                     = 8
)

// A setting says what may happen in a run, besides holds, resumptions, reinstatements and returning tickets.
type setting struct{ approvers, secondSigner, secondMachine, thief, restores, forks bool }

// A set has a bit for each of a run's statements.
type set uint16

func (s set) has(i int) bool { return s>>i&1 == 1 }

type statement struct {
	name   string
	update *trust.Update
	// denial is nil if the statement acts only once it is sealed.
	denial trust.Denial
	// machine and target are those that it shuts out or reinstates.
	machine int
	target  trust.Target
	suspend bool
	byThief bool
	// undoes are the statements that its signers saw sealed, and meant to undo.
	undoes set
}

func (s *statement) hold() *trust.Hold { return s.update.Hold }
func (s *statement) shutsOut() bool    { return s.hold() != nil || s.update.Revocation != nil }

// A view is a log, with the statements that have acted in it and those of them that somebody has undone.
type view struct {
	*log
	acted, undone set
}

type modelNode struct {
	list *blocklist.List
	view
	// newest is the log whose checkpoint the node has.
	newest *log
	// owes are the statements that it has enforced, and may not stop enforcing unless somebody decides that.
	owes set
	// carried are those that it owed on a lost branch, and dismissed is the log's Dismissed when it left that.
	carried   set
	dismissed uint32
}

type world struct {
	*setting
	machines []*trusttest.Machine
	// nodes[0] is the leader, and has the log's head.
	nodes  [2]modelNode
	signed []*statement
	// used has a bit for each ticket that a signer remembers using.
	used [4]uint32
	// image is what the servers can be restored to, and lost is the branch that they then left.
	image, lost view
	healed      bool
}

func newWorld(s *setting, first *log, machines []*trusttest.Machine) *world {
	w := &world{setting: s, machines: machines, image: view{log: first}}
	w.nodes[0], w.nodes[1] = nodeAt(w.image), nodeAt(w.image)
	return w
}

func nodeAt(v view) modelNode {
	return modelNode{list: blocklist.New(&v.State.Sight), view: v, newest: v.log, owes: v.acted &^ v.undone}
}

func (w *world) clone() *world {
	next := *w
	next.signed = slices.Clip(w.signed)
	for i := range next.nodes {
		next.nodes[i].list = w.nodes[i].list.Clone()
	}
	return &next
}

func (w *world) top() view { return w.nodes[0].view }

// astray reports whether the lagging node is on a branch that the servers have left.
func (w *world) astray() bool { return w.lost.log != nil && w.nodes[1].log == w.lost.log }

func (w *world) those(wanted func(*statement) bool) (found set) {
	for i, s := range w.signed {
		if wanted(s) {
			found |= 1 << i
		}
	}
	return found
}

// A step changes a clone of the world, and reports whether anything happened.
type step struct {
	name string
	do   func(*world) bool
}

func (w *world) steps() (steps []step) {
	add := func(when bool, name string, do func(*world) bool) {
		if when {
			steps = append(steps, step{name, do})
		}
	}
	for i, n := range w.nodes {
		if len(w.signed) < maxSigned && (i == 0 || n.log != w.top().log && !w.astray()) {
			steps = append(steps, w.signings(n.view)...)
		}
	}
	for i, s := range w.signed {
		add(s.denial != nil, "the leader takes "+s.name, func(w *world) bool { return w.take(0, i) })
		add(s.denial != nil, "the other node takes "+s.name, func(w *world) bool { return w.take(1, i) })
		add(true, "seal "+s.name, func(w *world) bool { return w.seal(i) })
	}
	top := w.top()
	_, owed := top.State.Summary.NextReturn(subject)
	add(owed && !w.nodes[0].list.Frozen(subject), "return a ticket", func(w *world) bool { return w.grow(top.thenReturn(subject)) })
	add(w.approvers, "refill", func(w *world) bool {
		return w.grow(top.thenChange("refill", func(c *trust.Change) { c.Refill = []trust.SignerID{subject} }))
	})
	add(w.approvers && top.State.Authority().Epoch > 0, "dismiss", (*world).dismiss)
	add(w.restores && w.used[subject] != 0, "restore the signer", func(w *world) bool { w.used[subject] = 0; return true })
	add(w.forks && w.lost.log == nil && w.nodes[1].log != w.image.log, "restore all servers", (*world).fork)
	add(w.lost.log != nil && !w.healed, "heal", (*world).heal)
	add(!w.forks, "the other node gets the checkpoint", (*world).learn)
	add(true, "the other node gets the head", (*world).catchUp)
	return steps
}

// An offer adds the step of signing a statement.
type offer func(name string, s statement, update func() trust.Update)

// signings lists what signers and approvers may sign at a head.
func (w *world) signings(v view) (steps []step) {
	sign := func(name string, s statement, update func() trust.Update) {
		s.name = fmt.Sprintf("#%d", len(w.signed))
		steps = append(steps, step{fmt.Sprintf("%s: %s at height %d", s.name, name, v.State.Height()), func(w *world) bool { return w.sign(v, s, update()) }})
	}
	if v.State.Authority().Active(subject) != nil {
		w.bySigner(v, subject, sign)
	}
	if w.secondSigner {
		w.bySigner(v, other, sign)
	}
	w.byApprovers(v, sign)
	return steps
}

func (w *world) bySigner(v view, signer trust.SignerID, sign offer) {
	m, k := w.machines[0], v.Credential(w.machines[0])
	thief := w.thief && signer == subject
	for nth, ticket := range v.State.Summary.Tickets(signer).Unspent {
		if !thief && w.used[signer]>>ticket&1 == 1 {
			continue
		}
		by := fmt.Sprintf("signer %d, on ticket %d,", signer, ticket)
		if k != nil {
			sign(by+" revokes", statement{target: k.Target(), byThief: thief}, func() trust.Update { return v.Hold(signer, nth, m).Update(nil) })
			sign(by+" suspends", statement{target: k.Target(), byThief: thief, suspend: true}, func() trust.Update { return v.Suspension(signer, nth, m).Update(nil) })
		}
		if second := v.Credential(w.machines[1]); second != nil && w.secondMachine {
			sign(by+" revokes the second machine", statement{machine: 1, target: second.Target(), byThief: thief}, func() trust.Update { return v.Hold(signer, nth, w.machines[1]).Update(nil) })
		}
		if !thief && !w.restores && !w.forks {
			break // its tickets are all alike
		}
	}
	if k != nil && v.standing(k).Holder == roster.HeldBy(uint16(signer)) {
		own := v.acted & w.those(func(s *statement) bool { return s.suspend && s.hold() != nil && s.hold().Signer == signer })
		sign(fmt.Sprintf("signer %d resumes", signer), statement{undoes: own}, func() trust.Update { return v.Resume(signer, m) })
	}
}

func (w *world) byApprovers(v view, sign offer) {
	m, k := w.machines[0], v.Credential(w.machines[0])
	if k == nil {
		all := v.acted & w.those(func(s *statement) bool { return s.machine == 0 })
		sign("approvers reinstate", statement{undoes: all, target: v.lastCredential(m).Target()}, func() trust.Update { return v.Reinstate(0, v.lastCredential(m)) })
	} else if v.standing(k).Holder == roster.Approvers {
		sign("approvers resume", statement{undoes: v.acted & w.those(func(s *statement) bool { return s.suspend })}, func() trust.Update { return v.Approved(v.Resumption(m)) })
	}
	if w.approvers && k != nil {
		sign("approvers revoke", statement{target: k.Target()}, func() trust.Update { return v.Order(m) })
		sign("approvers suspend", statement{target: k.Target(), suspend: true}, func() trust.Update { return v.OrderSuspension(m) })
	}
	if w.approvers && !w.forks {
		sign("approvers release", statement{}, func() trust.Update { return v.Burn(subject) })
	}
	if w.approvers && !w.forks && v.State.Authority().Active(subject) != nil {
		sign("approvers remove", statement{}, func() trust.Update { return v.Remove(subject, 0, 0, true) })
		sign("approvers remove and release", statement{}, func() trust.Update {
			change := v.Remove(subject, 0, 0, true).Change
			change.Burn = []trust.SignerID{subject}
			return v.Approved(change)
		})
	}
}

func (l *log) lastCredential(m *trusttest.Machine) (last *trust.Credential) {
	for i := range l.applied {
		for _, e := range l.applied[i].Effects {
			if e.New != nil && e.New.Identity == m.Identity.Public() {
				last = e.New
			}
		}
	}
	return last
}

func (w *world) sign(v view, s statement, u trust.Update) bool {
	if slices.ContainsFunc(w.signed, func(earlier *statement) bool { return earlier.update.Hash() == u.Hash() }) {
		return false
	}
	if s.update, s.denial = &u, v.Denial(u); u.Hold != nil {
		s.denial = u.Hold
		w.used[u.Signer] |= 1 << u.Hold.Ticket
	}
	w.signed = append(w.signed, &s)
	return true
}

func (w *world) take(node, i int) bool {
	return w.nodes[node].list.Add(w.top().Verifier, w.signed[i].denial)[0].News
}

func (w *world) seal(i int) bool {
	s, leader := w.signed[i], &w.nodes[0]
	if !w.grow(leader.then(s.update)) {
		return false
	}
	if len(leader.applied[len(leader.applied)-1].Effects) > 0 {
		leader.undone |= s.undoes
		if s.update.Reinstatement != nil { // approvers have decided on the admission, whoever revoked it
			leader.undone |= w.those(func(earlier *statement) bool { return earlier.target == s.target })
		}
		if s.shutsOut() {
			leader.acted, leader.undone = leader.acted|1<<i, leader.undone&^(1<<i)
		}
	}
	return true
}

func (w *world) grow(next *log) bool {
	if leader := &w.nodes[0]; next != nil {
		leader.log, leader.newest = next, next
		leader.list.Advance(&next.State.Sight)
	}
	return next != nil
}

func (w *world) dismiss() bool {
	return w.grow(w.top().thenChange("dismiss", func(c *trust.Change) { c.Dismiss = true }))
}

func (w *world) fork() bool {
	w.lost, w.used = w.nodes[1].view, [4]uint32{}
	w.nodes[0] = nodeAt(w.image)
	return w.grow(w.image.restored())
}

// heal makes the live log owe all that the lost branch has done since the fork, and not undone.
func (w *world) heal() bool {
	if w.healed = w.grow(w.top().healed(w.lost.log)); w.healed {
		leader, standing := &w.nodes[0], w.lost.acted&^w.lost.undone&^w.image.acted
		leader.acted, leader.undone = leader.acted|standing, leader.undone&^standing
	}
	return w.healed
}

func (w *world) learn() bool {
	n, top := &w.nodes[1], w.top()
	if n.newest == top.log {
		return false
	}
	n.newest = top.log
	n.list.Advance(top.above(n.log))
	return true
}

func (w *world) catchUp() bool {
	n, top := &w.nodes[1], w.top()
	if n.log == top.log || w.astray() && !w.healed {
		return false
	}
	if w.astray() {
		n.carried, n.dismissed = n.owes&^n.acted, top.State.Summary.Extension.Dismissed
	}
	n.view, n.newest = top, top.log
	n.list.Advance(&top.State.Sight)
	return true
}
