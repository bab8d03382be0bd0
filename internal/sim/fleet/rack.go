package fleet

import (
	"slices"
	"time"

	"meshlock/internal/sim"
)

// restoreRack gives old disks to the replicas and to any number of signers at once, far beyond
// the tolerance. The one signer that is sure to have the blocks is away for a while, and the
// machines may be too. It waits for a moment when every machine holds the newest head and no
// vote is out above it, because what no machine holds is lost beyond detection.
func (f *fleet) restoreRack() {
	var due bool
	f.repairs = append(f.repairs, &repair{func() { due = true }})
	var try func()
	try = func() {
		if !due && !f.tryRestoreRack() {
			f.After(poll, try)
		}
	}
	try()
}

func (f *fleet) tryRestoreRack() bool {
	height := f.newest().height
	keepers := slices.DeleteFunc(slices.Clone(f.signers), func(s *server) bool {
		s.noteHeight()
		return s.removed || s.stored < height || !slices.Contains(f.newest().signers, s.id)
	})
	if len(keepers) == 0 || f.rackIsBehind() ||
		slices.ContainsFunc(f.signers, func(s *server) bool { return s.highestAsked > height }) ||
		slices.ContainsFunc(f.machines, func(m *machine) bool { return m.reported < height }) {
		return false
	}
	keeper, all := pick(f, keepers), f.oneIn(2)
	f.note("old rack", "at height %d, but for %s", height, keeper.Name)
	f.rackHeight = height
	var servers []*sim.Node
	for _, s := range slices.Concat(f.replicas, f.signers) {
		servers = append(servers, s.Node)
		if s.PowerOff(); s == keeper {
			f.reviveAfter(s.Node, time.Duration(f.random.Int64N(int64(longestFault))))
			continue
		}
		if all || !f.oneIn(4) {
			f.restore(s)
		}
		f.reviveAfter(s.Node, f.upTo(time.Second))
	}
	if f.oneIn(3) {
		f.note("servers alone", "")
		f.Isolate(slices.Concat(servers, f.liars)...)
		f.later(f.Heal)
	}
	for range 4 {
		f.After(f.upTo(3*time.Second), f.rotate)
		f.After(f.upTo(3*time.Second), f.query)
	}
	return true
}

// rackIsBehind holds back further losses of signers' and machines' disks, which could take the last copy.
func (f *fleet) rackIsBehind() bool {
	return slices.ContainsFunc(f.signers, func(s *server) bool {
		s.noteHeight()
		return s.stored < f.rackHeight && slices.Contains(f.newest().signers, s.id)
	})
}

// query asks a server to confirm its head, which must then hold every block that any server had stored.
func (f *fleet) query() {
	servers := slices.Concat(f.replicas, f.signers)
	s, stored := pick(f, servers), uint64(0)
	if !running(s.Node) || s.hijacked {
		return
	}
	for _, other := range servers {
		other.noteHeight()
		stored = max(stored, other.everHeld)
	}
	env := s.Env()
	judge := func(err error) {
		if err != nil || s.Env() != env {
			return
		}
		if f.note("confirmed head", "%s", s.Name); s.ledger.State().Height() < stored {
			f.fail("P2: %s confirmed height %d, although %d was stored before it was asked", s.Name, s.ledger.State().Height(), stored)
		}
	}
	if s.signer != nil {
		s.signer.ConfirmHead(longestFault, judge)
	} else {
		s.replica.ConfirmHead(longestFault, judge)
	}
}
