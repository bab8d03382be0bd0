package fleet

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// longestFault outlasts the storm, whose end repairs everything.
const longestFault = 12 * time.Second

var errDisk = errors.New("simulated disk fault")

var faults = []action{
	{4, (*fleet).crash},
	{1, (*fleet).blackOut},
	{2, (*fleet).pause},
	{3, (*fleet).partition},
	{1, (*fleet).cutOneWay},
	{2, (*fleet).degradeNetwork},
	{1, (*fleet).resetLinks},
	{1, (*fleet).skewClock},
	{1, (*fleet).moveMachine},
	{3, (*fleet).failServerDisk},
	{3, (*fleet).failMachineDisk},
	{3, (*fleet).cutPowerInRotation},
	{2, (*fleet).restoreReplicas},
	{2, (*fleet).loseCoordinatorAtReceipt},
	{3, (*fleet).restoreSigner},
	{1, (*fleet).restoreMachine},
	{1, (*fleet).restoreRack},
	{3, (*fleet).hijack},
	{1, (*fleet).ambush},
	{2, (*fleet).intrude},
}

// A repair ends one fault, once.
type repair struct{ undo func() }

func (r *repair) do() {
	if undo := r.undo; undo != nil {
		r.undo = nil
		undo()
	}
}

// later repairs a fault after a random time, or at the end of the storm.
func (f *fleet) later(undo func()) { f.repairAfter(f.upTo(longestFault), undo) }

func (f *fleet) repairAfter(d time.Duration, undo func()) {
	r := &repair{undo}
	f.repairs = append(f.repairs, r)
	f.After(d, r.do)
}

func (f *fleet) reviveLater(n *sim.Node) { f.reviveAfter(n, f.upTo(longestFault)) }

func (f *fleet) reviveAfter(n *sim.Node, d time.Duration) {
	f.repairAfter(d, func() {
		if !n.Up() {
			n.Restart()
		}
	})
}

func (f *fleet) nodes() []*sim.Node {
	nodes := slices.Clone(f.liars)
	for _, s := range slices.Concat(f.replicas, f.signers) {
		nodes = append(nodes, s.Node)
	}
	for _, m := range f.machines {
		nodes = append(nodes, m.Node)
	}
	return nodes
}

// victim favours the leader.
func (f *fleet) victim() *sim.Node {
	for _, r := range f.replicas {
		if r.Up() && !r.hijacked && r.replica.Status().Leader && f.oneIn(4) {
			return r.Node
		}
	}
	return pick(f, f.nodes())
}

func (f *fleet) crash() {
	if n := f.victim(); f.oneIn(2) {
		f.note("crash", "%s", n.Name)
		n.Crash()
		f.reviveLater(n)
	} else {
		f.cutPower(n)
	}
}

func (f *fleet) cutPower(n *sim.Node) {
	f.note("power cut", "%s", n.Name)
	n.PowerOff()
	for _, m := range f.machines {
		m.unsynced = m.unsynced || m.Node == n
	}
	f.reviveLater(n)
}

func (f *fleet) blackOut() {
	for _, n := range some(f, f.nodes()) {
		f.cutPower(n)
	}
}

func (f *fleet) pause() {
	n := f.victim()
	f.note("pause", "%s", n.Name)
	n.Pause()
	f.later(n.Resume)
}

func (f *fleet) partition() {
	side := []*sim.Node{f.victim()}
	if f.oneIn(2) {
		side = some(f, f.nodes())
	}
	f.note("partition", "%v", side)
	f.Isolate(side...)
	f.later(f.Heal)
}

func (f *fleet) cutOneWay() {
	n, deaf, others := f.victim(), f.oneIn(2), some(f, f.nodes())
	f.note("one-way cut", "%s and %v, deaf: %t", n.Name, others, deaf)
	for _, other := range others {
		if deaf {
			f.Cut(other, n)
		} else {
			f.Cut(n, other)
		}
	}
	f.later(f.Heal)
}

var calm = sim.Network{Delay: time.Millisecond, Jitter: 4 * time.Millisecond}

func (f *fleet) degradeNetwork() {
	f.Network = sim.Network{
		Delay: f.upTo(100 * time.Millisecond), Jitter: f.upTo(400 * time.Millisecond),
		Loss: pick(f, []float64{0, 0.02, 0.2}), Reset: pick(f, []float64{0, 0.005, 0.05}),
	}
	f.note("bad network", "%+v", f.Network)
	f.later(func() { f.Network = calm })
}

func (f *fleet) resetLinks() {
	n := f.victim()
	f.note("links reset", "%s", n.Name)
	n.ResetLinks()
}

// skewClock is never repaired.
func (f *fleet) skewClock() {
	n := f.victim()
	n.Skew = pick(f, []time.Duration{time.Unix(0, 0).Sub(sim.Epoch), -time.Hour, time.Minute, 10 * year})
	f.note("clock", "%s by %v", n.Name, n.Skew)
}

// moveMachine gives the second machine another address, for good. Only one
// moves, since two that both have cannot be said to reach each other.
func (f *fleet) moveMachine() {
	m := f.machines[1]
	f.note("new address", "%s", m.Name)
	f.cutPower(m.Node)
	m.moved = true
	m.Move(netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 4, 0, byte(1 + f.random.IntN(3))}), 7410))
}

// failServerDisk has a coming read, write or sync fail, or cuts the power in it.
func (f *fleet) failServerDisk() {
	s := pick(f, slices.Concat(f.replicas, f.signers))
	db, kind, left, power, lasting := s.db, pick(f, []kvtest.Op{kvtest.OpRead, kvtest.OpWrite, kvtest.OpSync}), f.random.IntN(4), f.oneIn(2), f.oneIn(3)
	db.SetFault(func(op kvtest.Op) error {
		if op != kind {
			return nil
		}
		if left--; left >= 0 || left < -1 && !lasting {
			return nil
		}
		f.note("server disk fault", "%s, at step %d", s.Name, op)
		if power && left == -1 {
			f.cutPower(s.Node)
		}
		return errDisk
	})
	f.later(func() { db.SetFault(nil) })
}

func (f *fleet) failMachineDisk() {
	m := pick(f, f.machines)
	d, kind := m.disk, f.random.IntN(4)
	f.note("machine disk fault", "%s, of kind %d", m.Name, kind)
	m.faulty = m.faulty || kind < 3
	switch kind {
	case 0:
		d.FailAt(1+f.random.IntN(8), f.oneIn(2))
	case 1:
		d.SetBroken(errDisk)
		f.later(func() { d.SetBroken(nil) })
	case 2:
		d.SetReadOnly(true)
		f.later(func() { d.SetReadOnly(false) })
	default:
		d.SetCapacity(d.Size() + f.random.IntN(1000))
		f.later(func() { d.SetCapacity(-1) })
	}
}

// cutPowerInRotation cuts the power inside one of a rotation's file operations.
func (f *fleet) cutPowerInRotation() {
	m := pick(f, f.machines)
	if !running(m.Node) {
		return
	}
	m.disk.CutPowerAt(1+f.random.IntN(12), func() {
		f.note("power cut in a write", "%s", m.Name)
		m.cutPower()
		// This may strike after the storm, so it has a timer of its own.
		f.After(f.upTo(time.Second), m.Restart)
	})
	f.rotateOn(m)
}

func (f *fleet) restoreReplicas() {
	for _, r := range append(some(f, f.replicas), pick(f, f.replicas)) {
		f.note("old replica disk", "%s", r.Name)
		f.restore(r)
		f.reviveLater(r.Node)
	}
}

// loseCoordinatorAtReceipt keeps the next seal among the replicas, and takes all
// their disks once its receipt is out. The block then survives only with the
// receipt's owner, and as the signers' locks.
func (f *fleet) loseCoordinatorAtReceipt() {
	f.withholding = true
	f.later(func() { f.withholding = false })
}

// withholds reports whether a message is lost to loseCoordinatorAtReceipt.
func (f *fleet) withholds(to *sim.Node, message wire.Message) bool {
	if !f.withholding {
		return false
	}
	if _, receipt := message.(*wire.Receipt); receipt {
		f.note("coordinator lost at a receipt", "to %s", to.Name)
		f.withholding = false
		for _, r := range f.replicas {
			f.restore(r)
			f.reviveLater(r.Node)
		}
		for _, n := range f.nodes() {
			if n != to {
				n.ResetLinks() // so that no block is still on its way
			}
		}
	}
	_, blocks := message.(*wire.Blocks)
	return blocks && serverAt(f.replicas, to) == nil
}

func (f *fleet) restoreSigner() {
	if s := pick(f, f.signers); f.mayForget(s) {
		f.note("old signer disk", "%s", s.Name)
		f.restore(s)
		f.reviveLater(s.Node)
	}
}

func (f *fleet) restoreMachine() {
	if !f.rackIsBehind() {
		f.rollBack(pick(f, f.machines))
	}
}

func (f *fleet) rollBack(m *machine) {
	f.note("old machine disk", "%s", m.Name)
	m.PowerOff()
	m.disk, m.reported, m.restored = m.backups.restore(pick(f, m.backups.held)), 0, true
	m.kept = newKnowledge()
	f.reviveLater(m.Node)
}

// hijack gives one replica's key and address to an attacker, or all three.
func (f *fleet) hijack() {
	if f.oneIn(3) {
		f.take([]*server{pick(f, f.replicas)})
	} else {
		f.take(f.replicas)
	}
}

// ambush has a signer come back from an old disk to hijacked replicas, which
// keep it behind and ask it to vote again.
func (f *fleet) ambush() {
	if s := pick(f, f.signers); f.mayForget(s) {
		f.note("old signer disk", "%s, into an ambush", s.Name)
		f.restore(s)
		f.take(f.replicas)
		s.Restart()
	}
}

func (f *fleet) take(taken []*server) {
	set := func(hijacked bool) {
		for _, r := range taken {
			if r.hijacked != hijacked {
				r.hijacked = hijacked
				r.Restart()
			}
		}
	}
	f.note("hijack", "%d replicas", len(taken))
	set(true)
	f.later(func() {
		f.note("hijack ends", "%d replicas", len(taken))
		set(false)
	})
}
