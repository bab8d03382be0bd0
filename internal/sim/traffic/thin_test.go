package traffic

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/broadcast"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

const thin = 1e6 / 8

// crossings lists the messages that arrive in a depot from outside, by type.
func (b *burst) crossings() map[string][]int {
	sizes := map[string][]int{}
	b.Intercept = func(from, to *sim.Node, m wire.Message) bool {
		if to.Uplink != nil && from.Uplink != to.Uplink {
			name := fmt.Sprintf("%T", m)
			sizes[name] = append(sizes[name], len(wire.Encode(m)))
		}
		return true
	}
	return sizes
}

func larger(sizes []int, than int) int {
	return len(slices.DeleteFunc(slices.Clone(sizes), func(size int) bool { return size <= than }))
}

func total(sizes []int) (sum int) {
	for _, size := range sizes {
		sum += size
	}
	return sum
}

// revokeMany has slots revoked with approvals.
func (s *site) revokeMany(slots []uint32) {
	var draft signer.Draft
	for _, slot := range slots {
		draft.Revoke = append(draft.Revoke, s.network.Directory.Slot(slot).Target())
	}
	p := trusttest.Must(s.issuer.Draft(draft))
	for _, approver := range s.issuers {
		if p.Missing() > 0 {
			clone := new(proposal.Proposal)
			p = trusttest.Must(approver.Approve(trusttest.Must(clone, codec.Decode(codec.Encode(p), clone)))).Proposal
		}
	}
	s.issuer.Submit(p, func(r ledger.Receipt, err error) { trusttest.Must(r, err) })
}

// awaitBlocked reports whether machines block every slot by a time. It looks every 20 ms, since a look after each event would take minutes.
func (b *burst) awaitBlocked(machines []*machine, slots []uint32, by time.Duration) bool {
	lacks := func(m *machine) bool {
		return slices.ContainsFunc(slots, func(slot uint32) bool { return !m.agent.Blocklist().BlocksSlot(slot) })
	}
	for b.Elapsed() < by && slices.ContainsFunc(machines, lacks) {
		b.Run(20 * time.Millisecond)
	}
	return !slices.ContainsFunc(machines, lacks)
}

func TestALargeRevocationCrossesAThinUplinkOnceForEachRootAndHoldsUpNoDenial(t *testing.T) {
	t.Parallel()
	const members, absent = 140, 900
	for name, relays := range map[string]bool{"of machines that are off": false, "of the first root and every other relay too": true} {
		b := newBurst(1, members, absent+1, thin)
		crossed, before := b.crossings(), b.issuer.Ledger().State().Height()
		var slots []uint32
		var staying []*machine
		for slot := range uint32(members + absent) {
			if slot >= members || relays && slot%2 == 0 {
				slots = append(slots, slot)
			} else {
				staying = append(staying, b.members[slot])
			}
		}
		all := func(holds func(*machine) bool) bool {
			return !slices.ContainsFunc(staying, func(m *machine) bool { return !holds(m) })
		}
		b.revokeMany(slots)
		midway := b.Elapsed() + 1500*time.Millisecond
		denied := b.awaitBlocked(staying, slots, midway)
		if !denied || !all(func(m *machine) bool { return m.agent.State().Height() == before }) {
			t.Fatalf("%s: the large denial did not come ahead of its first block", name)
		}
		var parts []int // the sizes of the orders that are not flooded
		for _, d := range staying[0].agent.Blocklist().Open() {
			if broadcast.IsBulk(d) {
				parts = append(parts, len(wire.Encode(wire.Deny(d))))
			}
		}
		b.Run(midway - b.Elapsed())
		if len(crossed["*wire.Piece"]) == 0 {
			t.Errorf("%s: no block has begun to cross, so there is nothing to overtake", name)
		}
		last := b.network.Directory.Slot(members + absent).Target()
		b.issuers[0].Revoke([]trust.Target{last}, func(ledger.Receipt, error) {})
		denied = b.RunUntil(time.Second, func() bool {
			return all(func(m *machine) bool { return m.agent.Blocklist().BlocksSlot(last.Slot) })
		})
		// The parts of the large one are sealed in several blocks, and a machine keeps each part until it has that block.
		if !denied || !all(func(m *machine) bool { return slices.ContainsFunc(slots, m.agent.Blocklist().BlocksSlot) }) {
			t.Errorf("%s: the small denial did not overtake the large one's blocks", name)
		}
		b.Run(20 * time.Second)
		if proofs := len(crossed["*wire.Outside"]); proofs > 20 {
			t.Errorf("%s: the revoked went on dialling, and were told %d times that they are out", name, proofs)
		}
		if slices.ContainsFunc(staying, func(m *machine) bool { return m.agent.State().Height() < before+2 }) {
			t.Errorf("%s: the blocks did not come", name)
		}
		// Each part also comes in two datagrams from the signer that completes it, and two from the one that submits it.
		denials, whole := float64(total(crossed["*wire.DenialPiece"]))/float64(total(parts)), larger(crossed["*wire.Decree"], slices.Min(parts)-1)
		blocks := float64(total(crossed["*wire.Piece"])) / float64(b.sealedSince(before))
		t.Logf("%s: %.2f copies of the denial and %.2f of the block", name, denials, blocks)
		if whole > 4*len(parts) || larger(crossed["*wire.Blocks"], 100_000) > 0 || denials > 1.1 || blocks < 0.9 || blocks > 2 {
			t.Error("that is too many")
		}
	}
}

func TestABurstOfJoinsOnAThinUplinkFinishesLateAndCostsLittleEach(t *testing.T) {
	t.Parallel()
	const joins = 350
	b := newBurst(1, 100, 0, thin)
	crossed, before := b.crossings(), b.uplinks[0].In
	b.join(joins)
	b.RunUntil(time.Minute, func() bool { return b.pending == 0 })
	each, genesis := (b.uplinks[0].In-before)/joins, len(crossed["*wire.Genesis"])
	t.Logf("the slowest join took %v; %d bytes came in for each; %d links, and the genesis %d times", b.slowestJoin, each, b.links, genesis)
	if b.pending > 0 || each > 10_000 || genesis > joins*11/10 {
		t.Errorf("that is too much, and %d are still waiting", b.pending)
	}
}

func TestALoneJoinOnASlowPathWaitsForNoTurn(t *testing.T) {
	t.Parallel()
	b := newBurst(1, 3, 0, thin)
	b.Network.Delay = 200 * time.Millisecond
	b.join(1)
	if !b.RunUntil(10*time.Second, func() bool { return b.pending == 0 }) {
		t.Error("it has not joined")
	}
}

func TestALargeDenialGetsRoundReplicasThatAnnounceAndWithholdIt(t *testing.T) {
	t.Parallel()
	simtest.Sample{Holding: []uint64{1}, Missing: []uint64{}}.Run(t, func(t *simtest.Trial) {
		const members, absent = 70, 200
		b, asked := newSeededBurst(t.Seed, 0, 1, members, absent, thin), false
		b.Intercept = func(from, to *sim.Node, m wire.Message) bool {
			switch m.(type) {
			case *wire.Announcement: // a signer's link to the first root would leave the others nothing to do
				return !b.signers[from] || to != b.members[0].Node
			case *wire.Decree: // or a datagram would leave the depot nothing to fetch
				return from.Uplink != nil || to.Uplink == nil
			case *wire.DenialPiece:
				withheld := from.Uplink == nil && !b.signers[from]
				asked = asked || withheld
				return !withheld
			case *wire.Blocks:
				return to.Uplink == nil
			}
			return true
		}
		var slots []uint32
		for slot := range uint32(absent) {
			slots = append(slots, members+slot)
		}
		b.revokeMany(slots)
		if !b.RunUntil(7*time.Second, func() bool {
			return !slices.ContainsFunc(b.members, func(m *machine) bool { return m.agent.Blocklist().Len() == 0 })
		}) {
			t.Miss("it has not reached every machine")
		}
		if !asked {
			t.Error("no replica had anything to withhold")
		}
	})
}
