package signer

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/confirm"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/approve"
	"meshlock/internal/role/signer/startup"
)

// newSite is a rack in a seeded world, with depots of the given sizes.
func newSite(t *testing.T, seed uint64, signers int, sizes ...int) *rack {
	net, r := trusttest.New(1, signers), new(rack)
	var members []*trusttest.Machine
	for depot, size := range sizes {
		for range size {
			members = append(members, net.NewMachine(fmt.Sprint("depot", depot)))
		}
	}
	for batch := range slices.Chunk(members, trust.MaxItems) {
		net.Commit(net.Admit(0, batch...))
	}
	r.members, r.cluster = members, startCluster(t, net, seed)
	r.snapshot, r.old, r.canvassing = r.signers[0].db.Clone(), r.head(), true
	return r
}

// A way is how a machine with the latest head is reached, if slowly.
type way func(r *rack, n *feedtest.Node, random *rand.Rand)

func dialled(*rack, *feedtest.Node, *rand.Rand) {}

// dialsIn has the machine find a replica within a pause, as a depot's root does.
func dialsIn(r *rack, n *feedtest.Node, random *rand.Rand) {
	r.world.After(time.Duration(random.Int64N(int64(time.Second))), func() { r.dialIn(n) })
}

func behindSilentNAT(r *rack, n *feedtest.Node, random *rand.Rand) {
	for _, s := range r.signers {
		r.world.Cut(s.node, n.Node)
	}
	dialsIn(r, n, random)
}

func behindRefusingNAT(r *rack, n *feedtest.Node, random *rand.Rand) {
	n.Move(netip.AddrPort{})
	dialsIn(r, n, random)
}

func TestRestoredServersSealNothingWhileTheQuickestMachinesAreOld(t *testing.T) {
	t.Parallel()
	fleets := map[string][]int{"nine machines": {3, 3, 3}, "small depots": slices.Repeat([]int{1}, 200), "large depots": {90, 90, 90}}
	ways := map[string]way{"far": dialled, "silent NAT": behindSilentNAT, "refusing NAT": behindRefusingNAT}
	for fleet, sizes := range fleets {
		for name, reached := range ways {
			for seed, roundTrip := range []time.Duration{50 * time.Millisecond, 450 * time.Millisecond, 2 * time.Second} {
				t.Run(fmt.Sprint(fleet, "/", name, "/", roundTrip), func(t *testing.T) {
					t.Parallel()
					r, random := newSite(t, uint64(seed), 4, sizes...), rand.New(rand.NewPCG(uint64(seed), 0))
					latest := r.grow()
					for i := range r.members {
						if i%3 == 0 { // a third of each depot, or of the depots, is restored beside the servers
							r.run(i, r.old)
						} else {
							n := r.run(i, latest)
							n.Distance = roundTrip / 2
							reached(r, n, random)
						}
					}
					r.dateHeadNow() // a restore may set the clocks back too
					r.restore(r.snapshot)
					r.neverVotes(25 * time.Second)
				})
			}
		}
	}
}

// neverVotes wants every signer to be shown a later head before any has voted.
func (r *rack) neverVotes(within time.Duration) {
	r.t.Helper()
	shown := func() bool {
		return !slices.ContainsFunc(r.signers, func(s *testSigner) bool { return s.feed.Shown() == nil })
	}
	before := r.ready()
	if !r.world.RunUntil(within, func() bool { return r.ready() > before || shown() }) || r.ready() > before {
		r.t.Fatalf("%d signers vote at %v; the first says %q", r.ready(), r.world.Elapsed(), r.signers[0].Status().Waiting)
	}
}

func TestOneSlowMachineIsHeardAmongManyOldOnes(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Second, 3500 * time.Millisecond} {
		r := newSite(t, 1, 4, 30, 30, 30)
		latest := r.grow()
		for i := range r.members[1:] {
			r.run(i+1, r.old)
		}
		r.run(0, latest).Distance = roundTrip / 2
		r.dateHeadNow()
		r.restore(r.snapshot)
		r.neverVotes(25 * time.Second)
	}
}

func TestTheListeningBeginsWhenTheWayToTheDepotsOpens(t *testing.T) {
	r := newRack(t, "oslo", "rome", "bern")
	latest := r.grow()
	r.restore(r.snapshot)
	r.world.Run(startup.LongestWait - 2*time.Second)
	r.run(0, r.old)
	r.run(1, r.old)
	r.run(2, latest).Distance = 200 * time.Millisecond
	r.neverVotes(25 * time.Second)
}

func TestMachinesThatJoinedAfterTheSnapshotHaveTimeToDialIn(t *testing.T) {
	r := newRack(t, "oslo")
	latest := r.grow()
	r.run(0, r.old)
	r.restore(r.snapshot)
	newcomer := feedtest.Add(r.world, netip.MustParseAddrPort("127.9.9.9:1"), trust.PublicKey{9}, latest, nil)
	newcomer.Distance = 400 * time.Millisecond
	r.world.After(3*time.Second, func() { r.dialIn(newcomer) })
	r.neverVotes(10 * time.Second)
}

// A keeper has an old whole head, and beside it a later checkpoint, which it shows when the others have long answered.
type keeper struct {
	*feedtest.Node
	later *trust.State
}

func (k keeper) Received(link node.Link, message wire.Message) {
	if m, asks := message.(*wire.AskFront); asks {
		k.Env().After(2*time.Second, func() {
			node.Send(link, &wire.Front{Checkpoints: feed.CheckpointsAfter(&k.later.Trail, m.After).Checkpoints})
		})
	} else {
		k.Node.Received(link, message)
	}
}

func TestACheckpointBesideAnOldWholeHeadStopsTheServers(t *testing.T) {
	t.Parallel()
	for name, dialsOut := range map[string]bool{"dialled": false, "dialling in, and not in the old roster": true} {
		t.Run(name, func(t *testing.T) {
			r := newRack(t, "oslo", "rome", "bern")
			k := keeper{later: r.grow()}
			r.run(0, r.old)
			r.run(1, r.old)
			r.dateHeadNow()
			r.restore(r.snapshot)
			if k.Node = r.run(2, r.old); dialsOut {
				to := r.old.Authority().Coordinators[0]
				k.Node = feedtest.Add(r.world, netip.MustParseAddrPort("127.9.9.9:1"), trust.PublicKey{9}, r.old, nil)
				k.Feed.Attach(k.Env().Dial(to.Address, to.Key, k), feed.Upstream)
			} else {
				k.Env().Accept(k)
			}
			r.neverVotes(5 * time.Second)
		})
	}
}

// night has seven depots of which two are on, and restarts some of 12 signers.
func night(t *testing.T, restarted int, heads func(*rack) (near, far *trust.State)) *rack {
	r := newSite(t, 1, 12, slices.Repeat([]int{1}, 7)...)
	first, second := heads(r)
	r.run(0, first)
	r.run(1, second).Distance = 400 * time.Millisecond
	for _, s := range r.signers[:restarted] {
		s.restartWith(s.db)
	}
	return r
}

func unchanged(r *rack) (_, _ *trust.State) { return r.old, r.old }

func TestRestartingFiveOfTwelveSignersAtNightCostsSeconds(t *testing.T) {
	r := night(t, 5, unchanged)
	r.resumesWithin(9*time.Second, 12)
	r.enrol(0, 1)
}

func TestSignersThatSeemNeverToHaveStoppedDoNotShortenTheAsking(t *testing.T) {
	r := night(t, 5, func(r *rack) (_, _ *trust.State) {
		latest := r.grow()
		r.canvassing = false // they come back with their memory, and so as ready
		r.restore(r.snapshot)
		r.resumesWithin(time.Second, 12)
		r.canvassing = true
		return r.old, latest
	})
	r.neverVotes(10 * time.Second)
}

func TestEveryServerSaysThatSignersWaitUntilTheyVote(t *testing.T) {
	r := night(t, 6, unchanged)
	starting := func() (counts []int) {
		for _, s := range r.signers {
			counts = append(counts, len(s.Status().Starting))
		}
		for _, replica := range r.replicas {
			counts = append(counts, len(replica.Status().Starting))
		}
		return slices.Compact(counts)
	}
	r.world.Run(startup.LongestWait - time.Second)
	for _, replica := range r.replicas {
		if s := replica.Status(); s.Ready || !strings.Contains(s.Waiting, "wait for machines") || !slices.Equal(starting(), []int{6}) {
			t.Fatalf("the servers count %v signers as starting, and a replica says %+v", starting(), s)
		}
	}
	r.run(2, r.old)
	r.resumesWithin(10*time.Second, 12)
	if r.world.Run(100 * time.Millisecond); !slices.Equal(starting(), []int{0}) {
		t.Errorf("the servers still count %v signers as starting", starting())
	}
}

var resumption = Draft{Recover: true, KeepTokens: true}

func TestApproversEndAWaitAndNoToken(t *testing.T) {
	r := newRack(t, "oslo", "rome", "bern")
	kept := r.token(0, TokenSpec{Depot: "oslo", Uses: 1, Lifetime: time.Hour})
	r.world.Run(time.Second)
	r.restoreBackup(r.signers[0].db.Clone())
	r.world.Run(time.Second)
	p := r.propose(0, resumption).must()
	r.staysStopped("waits for every machine")
	r.approve(p, 1)
	r.resumesWithin(time.Second, 4)
	r.await("the change", func() bool { return r.head().Authority().Epoch == 1 })
	if r.joinNew(kept, "oslo").must(); r.head().Summary.Recovered() != 0 {
		t.Error("the log was recovered")
	}
}

func TestOnlyAFreshAndApprovedResumptionEndsAWait(t *testing.T) {
	r := newRack(t, "oslo")
	other := r.approve(r.propose(0, Draft{Edit: proposal.Edit{Refill: []string{"signer-0"}}}).must(), 1)
	r.restore(r.snapshot)
	r.world.Run(time.Second)
	r.stopReplicas()
	half := r.propose(0, resumption).must()
	whole := r.approve(half, 1)
	r.world.Run(time.Second)
	r.restoreBackup(r.signers[1].db) // every disk now holds the approvals
	for _, s := range r.signers {
		for _, order := range []*proposal.Proposal{half, other} {
			m := &wire.GoAhead{Order: order.Updates()[0]}
			m.Signature = r.net.Signers[0].Sealing.Sign(m.Statement(r.net.ID, s.sealer.RollNonce()))
			s.sealer.ReceiveGoAhead(0, m)
		}
	}
	r.staysStopped("waits for every machine")
	if again := r.propose(3, resumption).must(); again.ID() != whole.ID() || again.Missing() > 0 {
		t.Fatal("repeating the command needs the approvals again")
	}
	r.resumesWithin(2*time.Second, 4)
}

func TestAResumptionIsNoWayPastBlocksThatAreKnownToBeLost(t *testing.T) {
	r := newRack(t, "oslo", "rome")
	latest := r.grow()
	r.restore(r.snapshot)
	r.world.Run(time.Second)
	early := r.propose(0, resumption).must()
	r.dialIn(r.run(0, latest))
	r.survey(0)
	_, err := r.signers[1].Approve(early)
	r.want(err, approve.ErrBlocksLost)
	if !r.propose(0, resumption).must().Recovers() {
		t.Error("tokens are to be kept, though their withdrawals may be lost")
	}
}

func TestAMachineThatShedsDialsIsNotTakenForOff(t *testing.T) {
	for _, rush := range []time.Duration{3 * time.Second, 10 * time.Second, 18 * time.Second} {
		r := newRack(t, "oslo", "rome", "bern")
		latest := r.grow()
		r.run(0, r.old)
		r.run(1, r.old)
		over := r.world.Elapsed() + rush
		r.run(2, latest).Sheds = func() bool { return r.world.Elapsed() < over }
		r.restore(r.snapshot)
		r.neverVotes(25 * time.Second)
	}
}

func TestAMachineThatShedsEveryDialStallsNothingBeyondTheLimit(t *testing.T) {
	r := newRack(t, "oslo", "rome", "bern")
	r.run(0, r.old)
	r.run(1, r.old)
	r.run(2, r.old).Sheds = func() bool { return true }
	r.restore(r.snapshot)
	r.resumesWithin(confirm.Limit+1500*time.Millisecond, 4)
}
