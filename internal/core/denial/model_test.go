package denial_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"testing"

	"meshlock/internal/core/denial"
	"meshlock/internal/core/trust"
)

// This file models G3 and G4. Several nodes follow one log at their own pace, and hear an honest signer, a signer
// that is restored from old disks, and a thief. Each node's Set is compared with a plain list after every step.

const (
	honest, restored, thief trust.SignerID = 1, 2, 3
	modelNodes                             = 5
	modelSteps                             = 120
)

// A modelNode is a Set, and the plain model of what the Set must enforce.
type modelNode struct {
	set *denial.Set
	// at indexes the world's heads.
	at    int
	taken []*trust.OldDenial
	// released and suspended are what the node has heard without the log.
	released  map[trust.SignerID]uint32
	suspended map[trust.SignerID]bool
}

type world struct {
	*board
	heads   []*trust.State
	applied []trust.Applied // applied[i] leads to heads[i+1]
	nodes   []*modelNode    // the first is the leader, which is always at the last head
	// refills counts each signer's, and revoked counts the machines that were revoked on its budget.
	refills, revoked map[trust.SignerID]int
	issued           uint64
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{board: newBoard(t, seed, 40), refills: map[trust.SignerID]int{}, revoked: map[trust.SignerID]int{}}
	w.heads = []*trust.State{w.State}
	for range modelNodes {
		w.nodes = append(w.nodes, &modelNode{set: denial.NewSet(&w.State.Sight), released: map[trust.SignerID]uint32{}, suspended: map[trust.SignerID]bool{}})
	}
	return w
}

// ends is G3: the only three ways in which a denial that a node has taken may end.
func (w *world) ends(n *modelNode, d *trust.OldDenial) bool {
	head := w.heads[n.at]
	if int(d.Epoch) < len(head.Epochs) && head.Epochs[d.Epoch].Summary.Tallies[d.Signer].Spent >= denialBudget {
		return true // it was signed with the budget already spent
	}
	return head.Gone(d.Targets[0]) || d.Epoch < n.released[d.Signer] || n.released[d.Signer] == trust.AllEpochs || head.Summary.Ends(d)
}

// takes is G4: one budget of a current key's denials, in the order of arrival.
func (w *world) takes(n *modelNode, d *trust.OldDenial) bool {
	head, held := w.heads[n.at], 0
	for _, other := range n.taken {
		if other.Signer == d.Signer {
			held++
		}
		if other.Signer == d.Signer && other.Targets[0] == d.Targets[0] && other.Epoch >= d.Epoch {
			return false
		}
	}
	affordable := head.Budget(d.Signer) > 0 || d.Epoch > head.Authority().Epoch
	return held < denialBudget && affordable && head.Authority().Active(d.Signer) != nil && !n.suspended[d.Signer] && !w.ends(n, d)
}

func (w *world) tell(n *modelNode, d *trust.OldDenial) (news bool) {
	head := w.heads[n.at]
	switch {
	case d.Kind == trust.DenySingleSigner:
		if d.Targets[0].Since() <= head.Height() && w.takes(n, d) {
			n.taken = append(n.taken, d)
		}
	case d.CheckSigners(head.Authority()) != nil:
	case d.Kind == trust.DenyRelease:
		n.released[d.Signer] = max(n.released[d.Signer], d.Release().Before)
	default:
		for _, id := range head.Authority().ActiveIDs() {
			n.suspended[id] = n.suspended[id] || d.Removes(id) != nil
		}
	}
	news, _ = n.set.Add(w.Verifier, d)
	w.check(n)
	return news
}

func (w *world) check(n *modelNode) {
	n.taken = slices.DeleteFunc(n.taken, func(d *trust.OldDenial) bool { return w.ends(n, d) })
	for i, k := range w.machines {
		want := slices.ContainsFunc(n.taken, func(d *trust.OldDenial) bool { return d.Targets[0].MayName(k.Target()) })
		if got := n.set.Blocks(k.Target()); got != want {
			w.t.Fatalf("node %d at height %d blocks machine %d: %t", slices.Index(w.nodes, n), w.heads[n.at].Height(), i, got)
		}
	}
}

func (w *world) advance(n *modelNode, to int) {
	applied := w.applied[n.at:to]
	if to == n.at {
		return
	} else if w.IntN(3) == 0 {
		applied = nil
	}
	n.at = to
	n.set.Follow(&w.heads[to].Sight, applied)
	w.check(n)
}

func (w *world) log(u trust.Update) {
	block := w.Commit(u)
	w.heads, w.applied = append(w.heads, w.State), append(w.applied, block)
	if u.Revokes() && len(u.Approvals) == 0 {
		w.revoked[u.Signer] += len(block.Effects)
	}
	if w.revoked[u.Signer] > denialBudget*(1+w.refills[u.Signer]) {
		w.t.Fatalf("signer %d has revoked %d machines", u.Signer, w.revoked[u.Signer])
	}
	w.advance(w.nodes[0], len(w.heads)-1)
}

// sealOne has the leader seal the first of its denials that the log takes.
func (w *world) sealOne() bool {
	for _, u := range w.nodes[0].set.Sealable() {
		if _, err := w.Propose(u); err == nil {
			w.log(u)
			return true
		}
	}
	return false
}

func (w *world) gossip(from, to *modelNode) (news bool) {
	for _, d := range from.set.Open() {
		news = w.tell(to, d) || news
	}
	return news
}

func (w *world) anyNode() *modelNode { return w.nodes[w.IntN(len(w.nodes))] }

func (w *world) anyMachine() trust.Target { return w.machines[w.IntN(len(w.machines))].Target() }

func (w *world) sign(by trust.SignerID, epoch uint32, target trust.Target) *trust.OldDenial {
	w.issued++
	return trust.NewDenialIn(epoch, w.ID, by, w.Signers[by].Signing, target, 1<<32-w.issued)
}

// forge returns a target as a thief might write it.
func (w *world) forge() trust.Target {
	target := w.anyMachine()
	switch roll := w.IntN(8); {
	case roll == 0:
		target.Admitted = 1 << 40
	case roll == 1 && !w.State.Gone(target):
		return trust.StandIn(target.Slot, w.State.Roster.Entry(target.Slot), target.Admitted).Target()
	case roll == 2:
		return w.lookalike()
	}
	return target
}

// lookalike returns a target that names no machine, and that the roster cannot tell from the first machine.
func (w *world) lookalike() trust.Target {
	target := w.machines[0].Target()
	target.Identity = lookalikeOf(w.heads[0], target)
	return target
}

func (w *world) step() {
	a := w.State.Authority()
	signer := []trust.SignerID{honest, restored, thief}[w.IntN(3)]
	switch roll := w.IntN(40); {
	case roll < 3:
		w.tell(w.anyNode(), w.sign(honest, a.Epoch, w.anyMachine()))
	case roll < 6:
		w.tell(w.anyNode(), w.sign(restored, w.Uint32N(a.Epoch+1), w.anyMachine()))
	case roll < 16:
		w.tell(w.anyNode(), w.sign(thief, []uint32{a.Epoch, a.Epoch, 0, 1000}[w.IntN(4)], w.forge()))
	case roll < 23:
		w.gossip(w.anyNode(), w.anyNode())
	case roll < 28:
		n := w.anyNode()
		w.advance(n, n.at+w.IntN(len(w.heads)-n.at))
	case roll < 31:
		n := w.anyNode()
		stored := n.set.All()
		n.set = denial.NewSet(&w.heads[n.at].Sight)
		n.set.Restore(stored)
		w.check(n)
	case roll < 35:
		w.sealOne()
	case roll == 35 && a.Active(signer) != nil:
		w.refills[signer]++
		w.log(w.Change(func(c *trust.Change) { c.Refill = []trust.SignerID{signer} }))
	case roll == 36:
		w.log(w.Sign(0, trust.Update{Kind: trust.KindRevoke, Targets: []trust.Target{w.anyMachine()}}))
	case roll == 37 && w.IntN(3) == 0:
		w.tell(w.anyNode(), w.release(signer, []uint32{a.Epoch + 1, trust.AllEpochs}[w.IntN(2)]))
	case roll == 38 && w.IntN(3) == 0 && a.Active(signer) != nil:
		removal := w.Remove(signer, 0, w.State.Height(), signer == thief)
		w.tell(w.anyNode(), removalOf(removal))
		w.gossip(w.anyNode(), w.anyNode())
		w.log(removal)
	}
}

// settle lets sealing and gossip run until nothing changes, which must not take long.
func (w *world) settle() {
	for round, busy := 0, true; busy; round++ {
		if round > 20*denialBudget {
			w.t.Fatal("the nodes go on making news")
		}
		busy = w.sealOne()
		for i, n := range w.nodes {
			w.advance(n, len(w.heads)-1)
			if i > 0 { // in a line, so that a full node stands between the leader and the others
				up, down := w.gossip(n, w.nodes[i-1]), w.gossip(w.nodes[i-1], n)
				busy = busy || up || down
			}
		}
	}
}

func TestG3AndG4HoldOnEveryNodeAndSealingEndsWhatAThiefBlocks(t *testing.T) {
	for seed := range uint64(3 * denialSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			for range modelSteps {
				w.step()
			}
			w.settle()
			for i, n := range w.nodes {
				for _, d := range n.taken {
					if w.State.Authority().Active(d.Signer) != nil {
						t.Fatalf("sealing is up, and node %d still holds %+v", i, d)
					} else if !slices.Contains(n.set.Trouble().Unsealed, d.Targets[0]) {
						t.Fatalf("node %d does not report the leftover %+v", i, d)
					}
				}
			}
			for _, id := range []trust.SignerID{honest, restored, thief} {
				w.tell(w.anyNode(), w.release(id, trust.AllEpochs))
			}
			w.settle()
			for i, n := range w.nodes {
				if refused := w.refused(n.set); len(refused) > 0 || n.set.Len() > 0 {
					t.Fatalf("after the releases, node %d holds %d denials and refuses %v", i, n.set.Len(), refused)
				}
			}
		})
	}
}

func (b *board) release(id trust.SignerID, before uint32) *trust.OldDenial {
	release := trust.Release{Signer: id, Before: before}
	return trust.NewReleaseDenial(release, b.Approve(release.Statement(b.ID)))
}

// Every board has the same first machine, so the search of some 65,000 hashes is made once.
var lookalikes sync.Map

func lookalikeOf(head *trust.State, machine trust.Target) trust.PublicKey {
	if found, known := lookalikes.Load(machine); known {
		return found.(trust.PublicKey)
	}
	fake := machine
	for n := uint64(0); fake == machine || head.Gone(fake); n++ {
		binary.BigEndian.PutUint64(fake.Identity[24:], n)
	}
	lookalikes.Store(machine, fake.Identity)
	return fake.Identity
}
