package traffic

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wave"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
	"meshlock/internal/role/signer"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

// A burst is many joins at one instant, into a few depots behind narrow uplinks.
type burst struct {
	*site
	uplinks []*sim.Uplink
	members []*machine
	// blockBytes and links count what has crossed the uplinks.
	blockBytes, links int
	// slowestJoin runs until the newcomer has reached a peer.
	slowestRevocation, slowestJoin time.Duration
	pending                        int
	// prompted members ask for a revocation's block at its receipt. The others wait for their turns, as agents do.
	prompted bool
	// slowestDenial runs until every member refuses the machine, and slowestRevocation until each has the block.
	slowestDenial time.Duration
}

// promptedAndNot runs a test both ways. Turn is how long a block may then wait, besides the time that the uplinks take.
func promptedAndNot(t *testing.T, test func(t *testing.T, prompted bool, turn time.Duration)) {
	for name, turn := range map[string]time.Duration{"prompted": 0, "unprompted": wave.Round} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, turn == 0, turn)
		})
	}
}

func newBurst(depots, members, absent, bytesPerSecond int) *burst {
	return newSeededBurst(1, 0, depots, members, absent, bytesPerSecond)
}

// newSeededBurst also leaves the lowest slots vacant, for the newcomers.
func newSeededBurst(seed uint64, vacant, depots, members, absent, bytesPerSecond int) *burst {
	b := &burst{site: emptySite(seed)}
	b.network = trusttest.New(1, 12, func(a *trust.Authority) { a.Policy.Rest = 0 })
	gone := b.network.Enrol(0, "gone", vacant)
	b.Network.Delay = 30 * time.Millisecond
	var enrolled [][]*trusttest.Machine
	for depot := range depots {
		b.uplinks = append(b.uplinks, &sim.Uplink{BytesPerSecond: bytesPerSecond})
		enrolled = append(enrolled, b.network.Enrol(0, fmt.Sprint("depot-", depot), members))
	}
	b.network.Enrol(0, "depot-0", absent)
	for _, m := range gone {
		b.network.Commit(b.network.Leave(m))
	}
	b.recordTokens()
	b.startServers()
	for depot, machines := range enrolled {
		for _, member := range machines {
			m := b.startMember(member)
			m.Uplink, b.members = b.uplinks[depot], append(b.members, m)
		}
	}
	b.Run(10 * time.Second)
	size := 0
	b.Meter = func(from, to *sim.Node, what sim.Traffic, n int) {
		if size = n; what == sim.Handshake && from.Uplink != to.Uplink {
			b.links++
		}
	}
	b.Intercept = func(from, to *sim.Node, m wire.Message) bool {
		_, piece := m.(*wire.Piece)
		if _, blocks := m.(*wire.Blocks); (blocks || piece) && from.Uplink != to.Uplink {
			b.blockBytes += size
		}
		return true
	}
	return b
}

func (b *burst) join(count int) {
	for i := range count {
		depot, name, d := b.Rand().IntN(len(b.uplinks)), fmt.Sprint("joiner-", i), disktest.NewMemory()
		token := b.tokens[i%len(b.tokens)]
		trusttest.Must(d, agent.Enrol(d, agent.Enrolment{Token: token, Name: name, Depot: fmt.Sprint("depot-", depot)}))
		b.pending++
		b.After(time.Duration(b.Rand().Int64N(int64(time.Second))), func() {
			began := b.Elapsed()
			m := b.start(name, netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 2, byte(i >> 8), byte(i)}), 7411), d)
			m.Uplink = b.uplinks[depot]
			m.agent.Joined(func(agent.Admission, error) {
				m.agent.Reach(b.members[b.Rand().IntN(len(b.members))].agent.Status().Address, func(_ agent.Peer, err error) {
					if err == nil {
						b.pending, b.slowestJoin = b.pending-1, max(b.slowestJoin, b.Elapsed()-began)
					}
				})
			})
		})
	}
}

// revoke times a revocation until every machine that was there before the burst holds it.
func (b *burst) revoke(by *signer.Signer, target trust.Target) {
	began := b.Elapsed()
	await := func(slowest *time.Duration, lacks func(*machine) bool) {
		var look func()
		look = func() {
			if slices.ContainsFunc(b.members, lacks) {
				b.After(10*time.Millisecond, look)
				return
			}
			b.pending, *slowest = b.pending-1, max(*slowest, b.Elapsed()-began)
		}
		look()
	}
	b.pending += 2
	await(&b.slowestDenial, func(m *machine) bool { return !m.agent.Blocklist().Blocks(target) && !m.agent.Head().Gone(target) })
	by.Revoke([]trust.Target{target}, func(receipt ledger.Receipt, err error) {
		trusttest.Must(receipt, err)
		if b.prompted {
			for _, m := range b.members {
				m.agent.CatchUp()
			}
		}
		await(&b.slowestRevocation, func(m *machine) bool { return m.agent.State().Height() < receipt.Head.Height })
	})
}

func TestARevocationDoesNotQueueBehindABurstOfJoins(t *testing.T) {
	t.Parallel()
	promptedAndNot(t, revokeAmidJoins)
}

func revokeAmidJoins(t *testing.T, prompted bool, turn time.Duration) {
	const depots, members, joins, revocations = 4, 50, 600, 12
	b := newBurst(depots, members, revocations, 10e6/8)
	b.prompted = prompted
	log := b.issuer.Ledger()
	before := log.State().Height()
	b.join(joins)
	for i := range revocations {
		target := b.network.Directory.Slot(uint32(depots*members + i)).Target()
		b.After(time.Duration(i)*500*time.Millisecond, func() { b.revoke(b.issuers[i], target) })
	}
	b.Run(15 * time.Second)

	size, updates := 0, 0
	for _, block := range trusttest.Must(log.Blocks(before, 1<<30)) {
		size, updates = size+len(block.Body), updates+len(trusttest.Must(block.Entries()))
	}
	copies, links := float64(b.blockBytes)/float64(size*depots), float64(b.links)/joins
	t.Logf("slowest denial %v, revocation %v and join %v; %.1f copies of the blocks to a depot; %.1f links a join; %d updates",
		b.slowestDenial, b.slowestRevocation, b.slowestJoin, copies, links, updates)
	// Each depot has two roots. A newcomer needs a link to join, one to find its parent, and one to its peer.
	if b.pending > 0 || b.slowestDenial > time.Second || b.slowestRevocation > time.Second+turn || copies > 4 || links > 3.2 {
		t.Errorf("the burst filled the uplinks, with %d still waiting", b.pending)
	}
	if updates > joins/3 {
		t.Error("the joins hardly share updates, and every machine checks a signature for each")
	}
}

func TestNewcomersThatBecomeTheRootsHoldUpNoDepot(t *testing.T) {
	t.Parallel()
	promptedAndNot(t, revokeAmidNewRoots)
}

func revokeAmidNewRoots(t *testing.T, prompted bool, turn time.Duration) {
	const vacant, depots, members, revocations = 200, 3, 50, 12
	b := newSeededBurst(1, vacant, depots, members, revocations, 10e6/8)
	b.prompted = prompted
	b.join(300)
	for i := range revocations {
		target := b.network.Directory.Slot(uint32(vacant + depots*members + i)).Target()
		b.After(time.Duration(i)*700*time.Millisecond, func() { b.revoke(b.issuers[i], target) })
	}
	if b.Run(15 * time.Second); b.pending > 0 || b.slowestDenial > 2*time.Second || b.slowestRevocation > 2*time.Second+turn {
		t.Errorf("the slowest denial took %v and the slowest revocation %v, and %d are still waiting", b.slowestDenial, b.slowestRevocation, b.pending)
	}
}

// A newcomer to a large fleet is admitted by one page, before it has the roster. If it then left its
// parent and asked for its place again, the roster would come over the uplink wherever that asking is slow.
func TestNewcomersKeepTheirPlacesAndTakeTheRosterFromTheDepot(t *testing.T) {
	t.Parallel()
	simtest.Sample{Holding: []uint64{1}, Missing: []uint64{}}.Run(t, func(t *simtest.Trial) {
		const joins = 60
		b := newSeededBurst(t.Seed, 0, 1, 20, 2100, 10e6/8)
		b.Run(20 * time.Second) // the signers wait for the machines that are off
		b.Network.Delay = time.Millisecond
		for _, replica := range b.replicas {
			replica.Distance = 50 * time.Millisecond
		}
		crossed, askedAgain := b.crossings(), 0
		b.Meter = func(_, to *sim.Node, what sim.Traffic, _ int) {
			if what == sim.Probe && slices.Contains(b.replicas, to) {
				askedAgain++
			}
		}
		b.join(joins)
		b.Run(callLimit)
		rosters := len(crossed["*wire.Run"]) + len(crossed["*wire.Changed"]) + len(crossed["*wire.Pages"]) // the offer of a roster in chunks is shown as Pages
		t.Logf("the slowest join took %v; %d asked again, and %d rosters crossed", b.slowestJoin, askedAgain, rosters)
		if b.pending > 0 || askedAgain > 0 || rosters > joins/10 {
			t.Miss("that is too many, and %d are still waiting", b.pending)
		}
	})
}
