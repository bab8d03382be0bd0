package traffic

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
	"meshlock/internal/sim"
	"meshlock/internal/sim/simtest"
)

// sealedSince returns the size of the blocks above a height.
func (s *site) sealedSince(height uint64) (size int) {
	for _, block := range trusttest.Must(s.issuer.Ledger().Blocks(height, 1<<30)) {
		size += len(block.Body)
	}
	return size
}

func allHold(machines []*machine, height uint64) func() bool {
	return func() bool {
		return !slices.ContainsFunc(machines, func(m *machine) bool { return m.agent.State().Height() < height })
	}
}

// The signers have links to half of the depot's machines, each of which could fetch the block by itself.
func TestADepotFetchesALargeBlockAboutOnceHoweverSlowItsLine(t *testing.T) {
	t.Parallel()
	const members, absent = 70, 1000
	for _, bytesPerSecond := range []int{thin, thin / 5, thin / 10, thin / 20} {
		t.Run(fmt.Sprint(bytesPerSecond), func(t *testing.T) {
			t.Parallel()
			missing := map[int][]uint64{thin / 20: {67}}[bytesPerSecond]
			simtest.Sample{Holding: []uint64{1}, Missing: missing}.Run(t, func(t *simtest.Trial) {
				b := newSeededBurst(t.Seed, 0, 1, members, absent, thin)
				b.Run(20 * time.Second)
				line, before := b.uplinks[0], b.issuer.Ledger().State().Height()
				line.BytesPerSecond, line.Queue = bytesPerSecond, 500*time.Millisecond
				var slots []uint32
				for slot := range uint32(absent) {
					slots = append(slots, members+slot)
				}
				began, earlier := b.Elapsed(), line.In
				b.revokeMany(slots)
				b.RunUntil(10*time.Minute, allHold(b.members, before+1))
				size, took := b.sealedSince(before), b.Elapsed()-began
				once := time.Duration(size) * time.Second / time.Duration(bytesPerSecond)
				copies := float64(line.In-earlier) / float64(size)
				if t.Logf("a copy needs %v; it took %v, and %.1f times its bytes came in", once, took, copies); copies > 3 || took > 3*once+2*time.Second {
					t.Miss("that is too much")
				}
			})
		})
	}
}

// More streams would starve the link that carries denials.
func TestALineThatIsOnlyThinGetsNoMoreStreams(t *testing.T) {
	t.Parallel()
	const members, absent = 5, 1000
	b := newBurst(1, members, absent, thin)
	b.Run(20 * time.Second)
	before, earlier := b.issuer.Ledger().State().Height(), b.links
	b.uplinks[0].BytesPerSecond = thin / 5
	b.Meter = func(from, to *sim.Node, what sim.Traffic, _ int) {
		if what == sim.Handshake && from.Uplink != nil && slices.Contains(b.replicas, to) {
			b.links++
		}
	}
	var slots []uint32
	for slot := range uint32(absent) {
		slots = append(slots, members+slot)
	}
	b.revokeMany(slots)
	if !b.RunUntil(time.Minute, allHold(b.members, before+1)) || b.links-earlier > 2*members {
		t.Errorf("the depot opened %d links to the replicas, or lacks the block", b.links-earlier)
	}
}

// signersAway leaves too few to seal for a while.
func (s *site) signersAway(away time.Duration) {
	for _, n := range slices.SortedFunc(maps.Keys(s.signers), func(a, b *sim.Node) int { return strings.Compare(a.Name, b.Name) })[3:8] {
		n.Pause()
		s.After(away, n.Resume)
	}
}

func TestMachinesWhoseRotationsShareALargeBlockDoNotEachFetchIt(t *testing.T) {
	t.Parallel()
	const members = 80
	b := newBurst(1, members, 0, 4*thin)
	before, proofs, rotated := b.issuer.Ledger().State().Height(), 0, 0
	b.Intercept = func(_, to *sim.Node, m wire.Message) bool {
		if _, is := m.(*wire.Proof); is && to.Uplink != nil {
			proofs += len(wire.Encode(m))
		}
		return true
	}
	b.signersAway(10 * time.Second)
	for _, m := range b.members {
		m.agent.Rotate(func(_ agent.Rotation, err error) { rotated = trusttest.Must(rotated+1, err) })
	}
	b.RunUntil(20*time.Second, func() bool { return rotated == members })
	if t.Logf("%d rotations after %v, with %d bytes of proofs for %d of blocks", rotated, b.Elapsed(), proofs, b.sealedSince(before)); rotated < members || proofs > 2*b.sealedSince(before) {
		t.Error("the receipts filled the line")
	}
}

// A machine that lacks a peer's rotation needs a proof in each contact, so a depot that is late has a fuller line.
func TestABusyDepotGetsItsHeadsAfterABacklogAndABurst(t *testing.T) {
	t.Parallel()
	simtest.Sample{Holding: []uint64{0, 1}, Missing: []uint64{11}}.Run(t, func(t *simtest.Trial) {
		b := newBusyDepot(t.Seed, 60)
		b.signersAway(12 * time.Second)
		for _, m := range slices.Concat(b.inside[:20], b.outside[:30]) {
			m.agent.Rotate(func(agent.Rotation, error) {})
		}
		b.Run(10 * time.Second)
		b.revokeMany(b.absent[:350])
		b.absent = b.absent[350:]
		b.flood(6 * time.Second)
		ended := b.Elapsed()
		b.Run(5 * time.Second)
		sealed := b.issuer.Ledger().State().Height()
		b.RunUntil(time.Minute, allHold(b.inside, sealed))
		caughtUp := b.Elapsed() - ended
		b.Run(2 * callLimit)
		call := b.longest(b.calls, ended+callLimit)
		if t.Logf("it had the heads %v after the flood, and later calls took %v at most", caughtUp, call); caughtUp > 15*time.Second || call > callLimit {
			t.Miss("the line has stayed full")
		}
	})
}

// A depot that is late offers the signers a denial that their heads have settled.
func TestNobodyFetchesALargeDenialThatItHasSeenSealed(t *testing.T) {
	t.Parallel()
	const members, absent = 70, 300
	b := newBurst(1, members, absent, thin)
	b.Run(20 * time.Second)
	sentBack := 0
	b.Intercept = func(from, to *sim.Node, m wire.Message) bool {
		switch m.(type) {
		case *wire.DenialPiece, *wire.Decree:
			if from.Uplink != nil && to.Uplink == nil {
				sentBack++
			}
		case *wire.Blocks, *wire.Checkpoints: // so that it can neither replay nor jump
			return to.Uplink == nil
		}
		return true
	}
	var slots []uint32
	for slot := range uint32(absent) {
		slots = append(slots, members+slot)
	}
	b.revokeMany(slots)
	b.Run(25 * time.Second)
	for _, m := range b.members {
		m.ResetLinks()
	}
	if b.Run(15 * time.Second); sentBack > 0 || b.members[0].agent.Blocklist().Len() == 0 {
		t.Errorf("it went back out %d times, and the depot has %d denials", sentBack, b.members[0].agent.Blocklist().Len())
	}
}
