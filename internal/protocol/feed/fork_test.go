package feed_test

import (
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/feed/feedtest"
)

// rivals returns a server and a machine without blocks, each so far along its own chain.
func rivals(t *testing.T, serverBlocks, machineBlocks int) (w *world, server, machine *feedtest.Node) {
	w, theirs := newWorld(t, 2), newWorld(t, 2)
	w.rotate(serverBlocks)
	theirs.Commit(theirs.Leave(theirs.machines[1]))
	theirs.rotate(machineBlocks - 1)
	server = w.source()
	server.WholeLog = true
	server.Restart()
	return w, server, w.add(theirs.State)
}

func TestRivalChainsRaiseTheAlarmAtDifferentHeights(t *testing.T) {
	for _, blocks := range [][2]int{{3, 4}, {4, 3}, {50, 3}, {400, 3}} {
		w, server, machine := rivals(t, blocks[0], blocks[1])
		machine.Link(server, feed.Upstream)
		w.Run(time.Second)
		for _, n := range []*feedtest.Node{server, machine} {
			if n.Feed.Fork() == nil || w.Begin().CheckFork(new(trust.Verifier), n.Feed.Fork()) != nil {
				t.Errorf("%v blocks: %s has no evidence that the genesis verifies", blocks, n.Name)
			}
		}
	}
}

func TestAFarHigherRivalIsProvedByItsEpochs(t *testing.T) {
	for _, changed := range [][2]bool{{true, false}, {false, true}, {true, true}} {
		w, theirs := newWorld(t, 2), newWorld(t, 2)
		for i, chain := range []*world{w, theirs} {
			if changed[i] {
				chain.Commit(chain.Remove(trust.SignerID(1+i), 0, 1, false))
			}
		}
		w.rotate(3)
		theirs.rotate(20)
		server := w.source()
		server.WholeLog = true
		server.Restart()
		w.add(theirs.State).Link(server, feed.Upstream)
		if w.Run(time.Second); server.Feed.Fork() == nil {
			t.Errorf("signers changed on %v of the chains: no alarm", changed)
		}
	}
}

func TestAServerBelievesNoHeadWithoutAQuorumsSeal(t *testing.T) {
	w, server, machine := rivals(t, 3, 10)
	seal := &machine.Store.Head.Seal
	seal.Votes = seal.Votes[1:]
	machine.Link(server, feed.Upstream)
	if w.Run(time.Minute); server.Feed.Shown() != nil {
		t.Error("it believes it is behind")
	}
}

func TestAServerThatCaughtUpInOneBatchStillFindsALowerRival(t *testing.T) {
	w, server, machine := rivals(t, 0, 3)
	w.rotate(20)
	batch := slices.Clone(w.Blocks[1:])
	for i := range batch[1:] {
		batch[i].Seal = trust.Certificate{}
	}
	if err := server.Feed.Offer(batch); err != nil {
		t.Fatal(err)
	}
	w.add(w.Begin()).Link(server, feed.Upstream)
	if w.Run(time.Second); server.Feed.Rival() != 0 {
		t.Fatal("a machine that is only behind is taken for a rival")
	}
	machine.Link(server, feed.Upstream)
	if w.Run(time.Second); server.Feed.Rival() != 4 {
		t.Errorf("the server knows of a rival at height %d, want 4", server.Feed.Rival())
	}
}

// commitAt adds a block with a date of its own.
func (w *world) commitAt(date uint64, u trust.Update) {
	b := trust.NewBuilder(w.State, w.Directory, nil)
	trusttest.Must(b.Add(&u))
	proposal := b.Finish(date)
	next, applied := proposal.Adopt(w.Seal(&proposal.Block))
	w.State, w.Blocks = next, append(w.Blocks, applied[0].SealedBlock)
	w.Directory.Record(applied[0].Effects)
}

func TestAMachineJumpsAlongItsOwnChainWhateverTheDates(t *testing.T) {
	w := newWorld(t, 8)
	var heads []*trust.State
	for i, next := range []func() trust.Update{
		func() trust.Update { return w.Revoke(0, w.machines[1]) },
		func() trust.Update { return w.Admit(1, w.NewMachine("oslo")) },
		func() trust.Update { return w.Revoke(0, w.machines[2]) },
		func() trust.Update {
			return w.Change(func(c *trust.Change) { c.Authority.Signers = append(c.Authority.Signers, w.NewSigner()) })
		},
		func() trust.Update { return w.Remove(1, 0, 1, true) },
		func() trust.Update { return w.Rotate(w.machines[0]) },
		w.Recover,
	} {
		w.commitAt(uint64(100-i), next())
		heads = append(heads, w.State)
	}
	for i, from := range heads {
		for _, to := range heads[i+1:] {
			n := w.add(from)
			n.Link(w.add(to), feed.Visit)
			w.await("the jump", time.Second, func() bool { return n.Height() == to.Height() })
		}
	}
}
