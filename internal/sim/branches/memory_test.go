package branches

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/role/agent/store"
	"meshlock/internal/sim/simtest"
)

// Worlds with one seed are the same until they are treated differently. So each stands for the servers as they
// come back from one image with their memory, and a machine carries a lost branch from one to another on its disk.

// imaged returns a world at the moment of that image.
func imaged(t *testing.T) (*world, cast) {
	w := newWorld(t, 1, 16)
	c := w.cast()
	w.admitStranger()
	w.awaitTogether()
	return w, c
}

// loseBranch seals some blocks after the image, of which the first revokes one of the victims. It returns the holders, switched off.
func loseBranch(t *testing.T, victim, blocks int) []*machine {
	w, c := imaged(t)
	switchOff(c.others)
	w.revoke(c.victims[victim])
	w.seal(blocks - 1)
	w.Run(time.Second)
	switchOff(c.holders)
	return c.holders
}

func (w *world) seal(blocks int) {
	for range blocks {
		w.admitStranger()
	}
	w.awaitTogether()
}

// bringBack starts a machine on the disk that its twin has on a lost branch, and lets the fleet settle.
func (w *world) bringBack(m, twin *machine) {
	*m.disk = *twin.disk.Clone()
	m.Restart()
	w.Run(patience)
}

// The holder's blocks show the servers that its head does not follow from theirs.
func TestAHigherBranchThatWasLostWithinOneRunHeals(t *testing.T) {
	t.Parallel()
	lost := loseBranch(t, 0, 8)
	w, c := imaged(t)
	switchOff(c.holders)
	w.revoke(c.victims[1])
	w.seal(2)
	w.bringBack(c.holders[0], lost[0])
	w.awaitTogether()
	if w.head().Holds(c.victims[0].target) || w.head().Holds(c.victims[1].target) {
		t.Error("the log lacks a revocation")
	}
}

// The machine is too far behind for blocks, so it jumps to the live head. It restarts before any server has seen the head that it left.
func TestAMachineThatJumpsOffABranchOfTheSameRunKeepsItsRevocations(t *testing.T) {
	t.Parallel()
	lost := loseBranch(t, 0, 3)
	w, c := imaged(t)
	w.blindJumps = true
	holder, victim := c.holders[0], c.victims[0]
	switchOff(c.holders)
	w.net.NewMachine("north") // the branches now draw different keys
	w.seal(300)
	for _, s := range w.servers {
		s.PowerOff()
	}
	holder.ended[victim] = true
	w.bringBack(holder, lost[0])
	holder.PowerOff()
	holder.ended[victim] = false // the judge cannot ask an agent that is still starting
	holder.Restart()
	w.Run(time.Second)
	if err := holder.agent.Judge(victim.admitted); holder.agent.State().Head() != w.head().Head() || !errors.Is(err, trust.ErrNoSuchMachine) {
		t.Fatalf("at height %d the revoked machine gets %v", holder.agent.State().Height(), err)
	}
	for _, s := range w.servers {
		s.Restart()
	}
	w.Run(3 * patience)
	w.awaitTogether()
	if _, err := holder.disk.Read(store.AnchorFile); w.head().Holds(victim.target) || err == nil {
		t.Errorf("the log has the revoked machine: %t; reading the anchor gives %v", w.head().Holds(victim.target), err)
	}
}

// The signers begin a run only once their clocks are corrected, so the branches seem to share the blocks before that.
func TestAMachineThatJoinedBeforeRestoredSignersClocksLeaptStays(t *testing.T) {
	t.Parallel()
	lost := loseBranch(t, 0, 8)
	w, c := imaged(t)
	switchOff(c.holders)
	w.net.NewMachine("north") // the branches now draw different keys
	newcomer := w.join()
	w.awaitTogether()
	for _, s := range w.servers {
		s.Skew = time.Hour
	}
	w.Run(patience)
	w.rotate(c.others[0])
	// The lost head has another machine in the newcomer's place, which the judge would take for its end.
	w.machines = slices.DeleteFunc(w.machines, func(m *machine) bool { return m == newcomer })
	w.bringBack(c.holders[0], lost[0])
	w.awaitTogether()
	if w.head().Holds(c.victims[0].target) || !w.head().Holds(newcomer.target) {
		t.Errorf("the log has the revoked machine: %t, and the newcomer: %t", w.head().Holds(c.victims[0].target), w.head().Holds(newcomer.target))
	}
}

// Superseding one branch by its run and height would cover the other too.
func TestTwoBranchesThatWereLostWithinOneRunKeepTheirRevocations(t *testing.T) {
	t.Parallel()
	w, c := imaged(t)
	w.blindJumps = true
	switchOff(c.holders)
	for range 6 {
		w.rotate(c.others[0])
	}
	for i, blocks := range []int{4, 2} {
		holder, victim := c.holders[i], c.victims[i]
		w.bringBack(holder, loseBranch(t, i, blocks)[i])
		if !holder.agent.State().Gone(victim.target) {
			t.Errorf("%s has taken back a revocation", holder.Name)
		}
		if w.awaitTogether(); w.head().Holds(victim.target) {
			t.Errorf("the log lacks the revocation of lost branch %d", i)
		}
	}
}

// The holders of a lost branch come back together or one by one, from its last two heads.
func TestG5ABranchOfTheSameRunHealsAtAnyHeight(t *testing.T) {
	t.Parallel()
	for seed := range simtest.Seeds(*seeds / 4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			blocks := 2 + random.IntN(8)
			heads := [][]*machine{loseBranch(t, 0, blocks), loseBranch(t, 0, blocks-1)}
			w, c := imaged(t)
			switchOff(c.holders)
			w.revoke(c.victims[1])
			for range random.IntN(10) {
				w.rotate(c.others[0])
			}
			for i, m := range c.holders {
				*m.disk = *heads[random.IntN(2)][i].disk.Clone()
				m.Restart()
				w.Run(time.Millisecond + time.Duration(random.IntN(2))*patience)
			}
			w.awaitTogether()
			w.Run(patience)
			w.requireEnded(c, c.victims[:2])
		})
	}
}
