package e2e

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meshlock/e2e/harness"
	"meshlock/internal/core/lineage"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/edge/host"
	"meshlock/internal/edge/kv"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// The founder of a network was once its whole quorum, so a thief of that one signer can seal a branch from the genesis.
// The branch is far higher than the log, and has no machines.
func TestG5OneStolenSignerGainsNothingByAFalseLostBranch(t *testing.T) {
	t.Parallel()
	for _, signers := range []int{3, 4} { // the tolerance is 0 and 1
		t.Run(fmt.Sprint(signers, " signers"), func(t *testing.T) {
			t.Parallel()
			ctx, n := harness.Context(t), harness.Network(t, 1, 1)
			must := func(err error) { t.Helper(); harness.Must(0, err)(t) }
			founder, replica := n.Signers[0], n.Replicas[0]
			member := harness.Must(harness.Join(ctx, n, founder, "member", "leeds"))(t)
			add := []string{"signer", "add", "--yes"}
			for i := 2; i <= signers; i++ {
				added := n.NewNode(home.Signer, fmt.Sprint("signer", i))
				must(added.Keygen(ctx))
				must(added.Start("--genesis", n.Genesis()))
				add = append(add, added.Dir.Path("card.json"))
			}
			harness.Must(founder.Run(ctx, "", add...))(t)
			for i := 2; i <= signers; i++ {
				must(n.Find(fmt.Sprint("signer", i)).AwaitReady(ctx))
			}
			harness.Must(member.Run(ctx, "", "rotate"))(t)
			before := harness.Must(replica.Client().Status(ctx))(t).Height
			must(founder.AwaitHeight(ctx, before))

			founder.Kill()
			key := harness.Must(founder.Dir.SignerKeys(""))(t).Sealing
			forged := forgeBranch(t, founder.Dir, key)
			thief := harness.Must(host.New(host.Config{Key: key}))(t)
			defer thief.Stop()
			at := forged.Authority().Coordinators[0]
			thief.Post(func() { thief.Dial(at.Address, at.Key, branchShower{forged}) })

			must(replica.Await(ctx, "shown the branch", func(s control.Status) bool {
				return s.Height > before || slices.ContainsFunc(s.Alarms, func(alarm string) bool { return strings.HasPrefix(alarm, "branch:") })
			}))
			time.Sleep(5 * time.Second)
			if after := harness.Must(replica.Client().Status(ctx))(t).Height; after != before {
				t.Errorf("the signers have sealed %d blocks for the thief", after-before)
			}
			if out, err := member.Run(ctx, "", "rotate", "--timeout", "20s"); err != nil {
				t.Errorf("the machine is out: %s%v", out, err)
			}
		})
	}
}

// forgeBranch seals a head in the first epoch, whose lineage says that it left the log at a stolen signer's head.
func forgeBranch(t *testing.T, stolen home.Dir, key trust.PrivateKey) *trust.State {
	genesis, db := harness.Must(stolen.Genesis())(t), harness.Must(kv.Open(stolen.Data()))(t)
	defer db.Close()
	live := harness.Must(ledger.Open(db, genesis, new(trust.Verifier)))(t).State()
	parent := harness.Must(trust.Begin(live.Network, genesis, nil))(t)
	parent.Header.Height = 1 << 40
	parent.Summary.Extension.Lineage = live.Summary.Extension.Lineage.Begin(live.Height()+1, [32]byte{}, []lineage.Nonce{{1}})
	block := trust.NewBuilder(parent, trust.NewDirectory(parent, nil), nil).Finish(0)
	forged, _ := block.Adopt(trust.Certificate{Votes: []trust.Vote{{Signature: key.Sign(trust.CommitStatement(live.Network, block.Head(), 0))}}})
	return forged
}

// A branchShower shows a head on a link, and hands over its snapshot.
type branchShower struct{ head *trust.State }

func (s branchShower) Opened(link node.Link) { node.Send(link, feed.BranchOf(s.head)) }

func (s branchShower) Received(link node.Link, message wire.Message) {
	if ask, asks := message.(*wire.AskBranch); asks {
		node.Send(link, &wire.BranchPart{AskBranch: *ask, Data: s.head.Snapshot()})
	}
}

func (branchShower) Closed(node.Link, error) {}

func TestG5TheAlarmThatOneKeyRaisesNamesItAndEndsWithItsRemoval(t *testing.T) {
	t.Parallel()
	s := newFirm(t, 1)
	founder, replica := s.Signers[0], s.Replicas[0]
	others := growToFourSigners(t, s.ctx, s.Network)
	harness.Must(s.till.Run(s.ctx, "", "rotate"))(t)
	s.settle()
	founder.Kill()
	key := harness.Must(founder.Dir.SignerKeys(""))(t).Sealing
	shower := branchShower{forgeBranch(t, founder.Dir, key)}
	thief := harness.Must(host.New(host.Config{Key: key}))(t)
	defer thief.Stop()
	thief.Post(func() {
		node.Every(thief, 200*time.Millisecond, 300*time.Millisecond, func() { thief.Dial(replica.Listen(), trust.PublicKey{}, shower) })
	})
	alarms := func(st control.Status) string { return strings.Join(st.Alarms, "\n") }
	s.must(replica.Await(s.ctx, "naming the key", func(st control.Status) bool { return strings.Contains(alarms(st), "have sealed: signer1.") }))

	before := s.status(replica).Height
	proposed, _ := others[0].Run(s.ctx, "", "signer", "remove", "signer1", "--stolen", "--cut-off", fmt.Sprint(before), "--yes") // an open proposal is no success
	id := regexp.MustCompile(`Proposal (\w+)`).FindSubmatch(proposed)
	if id == nil {
		t.Fatalf("no proposal: %s", proposed)
	}
	harness.Must(others[1].Run(s.ctx, "", "approve", "--yes", string(id[1])))(t)
	s.must(replica.AwaitHeight(s.ctx, before+1))
	time.Sleep(time.Second) // the thief shows the branch again meanwhile
	if left := alarms(s.status(replica)); strings.Contains(left, "branch:") {
		t.Errorf("after the removal: %s", left)
	}
}

func TestG5AFalseClaimOfDescentMovesNoMachine(t *testing.T) {
	t.Parallel()
	s := newFirm(t, 1)
	key, early, latest, _ := s.outgrowFounder()
	runs := latest.Summary.Extension.Lineage
	rival := early.Summary.Extension.Lineage.Begin(early.Height()+1, early.Head().Hash, []lineage.Nonce{{1}})
	for claim, claimed := range map[string]lineage.Lineage{
		"descends from": runs,
		"supersedes":    rival.Supersede([]lineage.Stretch{{Run: runs.Current(), Last: latest.Height()}}),
	} {
		early.Summary.Extension.Lineage = claimed
		forged := sealAlone(*early, latest.Height()+5, key)
		var asked atomic.Int32
		liar := impersonate(t, s.Replicas[0], forged, func(link node.Link, m wire.Message) bool {
			if _, pulls := m.(*wire.Pull); pulls {
				node.Send(link, feed.BranchOf(forged))
				asked.Add(1)
			}
			return false
		})
		s.rebootTillWithout() // so that it dials the replica at once
		s.awaitCount("asking for the forged head", &asked, 2)
		if got := s.status(s.till); got.Head != latest.Head().Hash || got.Agent.Standing != "member" {
			t.Errorf("shown a head that %s its own, the till is %s at height %d", claim, got.Agent.Standing, got.Height)
		}
		liar.Stop()
	}
}
