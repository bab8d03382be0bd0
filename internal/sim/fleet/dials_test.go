package fleet

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// sealNothing keeps denials open, with every link alive.
func (f *fleet) sealNothing() {
	f.censor(func(_, _ *sim.Node, message wire.Message) bool {
		_, submitted := message.(*wire.Submit)
		_, proposed := message.(*wire.SealRequest) // the leader seals a denial that nobody submits
		return submitted || proposed
	})
}

func TestW1ADenialSetsOffNoDialBeforeTwoSecondsAndNoneWithoutTraffic(t *testing.T) {
	variants(t, crowd, []string{"no traffic", "traffic"}, func(f *fleet, traffic string) {
		out, peers := f.machines[23], f.machines[:20]
		for _, m := range peers {
			f.mustTalk("P6", m, out)
		}
		f.sealNothing()
		f.run(40 * time.Second) // until all have their links, and have been dialled back
		quiet := f.meter()
		f.run(10 * time.Second)
		after, began := f.meter(), f.Elapsed()
		f.deny(f.hold(1, out.tunnel.own.Target()), peers[0])
		f.during(10*time.Second, poll, func() {
			for _, m := range peers {
				if traffic == "traffic" && !m.passes(out.slot()) {
					f.send(m, out)
				}
			}
		})
		f.require(!slices.ContainsFunc(peers, func(m *machine) bool { return m.passes(out.slot()) }), "the script: the denial did not spread")
		early := after.count(func(d dial) bool { return d.at < began+2*time.Second })
		f.require(early <= len(quiet.dials), "W1: a denial set off %d dials within 2 s", early)
		f.require(traffic == "traffic" || len(after.dials) <= len(quiet.dials), "W1: a denial set off %d dials, with no traffic waiting", len(after.dials))
	})
}

// A denial may be void, so a machine whose traffic waits must in the end look beyond its standing links.
func TestW1AMachineWhoseTrafficWaitsFindsWhatVoidsADenial(t *testing.T) {
	direct(t, crowd, func(f *fleet) {
		m, denied := f.machines[21], f.machines[22]
		f.mustTalk("P6", m, denied)
		f.lieTo([]*machine{m, denied}, f.linkedTo(m, denied), onlyMarksOfOld(f.newest().height))
		f.censor(func(_, to *sim.Node, message wire.Message) bool { // the leader would seal it
			return holdIn(message) != nil && slices.Contains(f.serverNodes(), to)
		})
		f.deny(f.hold(3, denied.tunnel.own.Target()), m)
		f.run(time.Second)
		f.extendAtRest(func() {
			f.commitTheft(f.signers[3], f.signers[1])
			f.commitRelease(f.signers[3])
		})
		f.within(20*time.Second, "W1", func() error {
			if !f.send(m, denied) {
				return fmt.Errorf("%s is still parted from %s", describe(m), describe(denied))
			}
			return nil
		})
	})
}

// linkedTo returns the servers, and the machines that have standing links with any of some.
func (f *fleet) linkedTo(machines ...*machine) []*sim.Node {
	linked, ends := f.serverNodes(), nodesOf(machines)
	end := f.censor(func(from, to *sim.Node, _ wire.Message) bool {
		if slices.Contains(ends, to) && !slices.Contains(ends, from) && !slices.Contains(linked, from) {
			linked = append(linked, from)
		}
		return false
	})
	f.run(30 * time.Second) // in which even a spare shows a sign of life
	end()
	return linked
}

// onlyMarksOfOld keeps a link alive, and lets nothing on it tell of a later head.
func onlyMarksOfOld(height uint64) lie {
	var old wire.SyncSummary
	return func(message wire.Message) bool {
		switch m := message.(type) {
		case *wire.Have:
			if m.Height > height {
				m.SyncSummary = old
			}
			old = m.SyncSummary
		case *wire.Fresh, *wire.Coming, *wire.Ahead, *wire.Outside, *wire.Decree:
			return true
		}
		return onlyAnnounce(message)
	}
}

// forgeProbes tells a machine of a higher head from each of some addresses, as a ping, an answer or a call.
func (f *fleet) forgeProbes(m *machine, forgers []*sim.Node) {
	for _, n := range forgers {
		probe := wire.Probe{Network: [4]byte(f.network.ID[:]), Slot: f.random.Uint32N(f.network.State.Summary.Slots), Answer: f.oneIn(2)}
		if probe.Height = pick(f, []uint64{1, 1 << 30}); probe.Height > 1 {
			probe.Head[0] = 1
		}
		n.Env().SendProbe(m.Address(), codec.Encode(&probe))
	}
}

func (f *fleet) forgers(count int) (nodes []*sim.Node) {
	for range count {
		nodes = append(nodes, f.stranger())
	}
	return nodes
}

func TestW1EveryPromptToLookForNewsSharesOneBudget(t *testing.T) {
	const span, burst, eachSecond = time.Minute, 12, 1
	variants(t, crowd, []string{"a root", "a leaf"}, func(f *fleet, which string) {
		m, denied, forgers := f.machines[map[string]int{"a root": 0, "a leaf": 12}[which]], f.machines[18:], f.forgers(10)
		f.run(30 * time.Second)
		f.stopReplicas()
		for i, out := range denied {
			f.mustTalk("P6", m, out) // or the first dial would be to find out who is in the slot
			f.deny(f.hold(trust.SignerID(i%3), out.tunnel.own.Target()), m)
		}
		spent := f.meter()
		f.during(span, poll, func() {
			f.forgeProbes(m, forgers)
			for i, out := range denied {
				f.send(m, out)
				m.tunnel.events.Need(trust.HostAddress(roster.SlotHost(uint32(1000 + i)))) // which may have joined since
			}
		})
		looks := spent.count(func(d dial) bool { return d.from == m && !f.isReplica(d.address) })
		f.require(looks <= burst+eachSecond*int(span.Seconds()), "W1: %s made %d dials in %v", m.Name, looks, span)
	})
}

func TestW1NoMessageSpendsTheShareOfRandomPeers(t *testing.T) {
	direct(t, crowd, func(f *fleet) {
		m, forgers := f.machines[21], f.forgers(10)
		f.lieTo([]*machine{m}, f.linkedTo(m), onlyMarksOfOld(f.newest().height))
		m.Sheds = func() bool { return true } // so nobody else's dial brings it the head
		defer func() { m.Sheds = nil }()
		f.during(10*time.Second, poll, func() { f.forgeProbes(m, forgers) })
		f.extendAtRest(func() { f.commitRotations() })
		f.await("W1", func() error {
			if f.forgeProbes(m, forgers); m.tunnel.whole < f.newest().height {
				return fmt.Errorf("%s has found no peer that has the head", describe(m))
			}
			return nil
		})
	})
}

func TestW1ALongOutageCostsNoMoreEachSecondThanAShortOne(t *testing.T) {
	direct(t, crowd, func(f *fleet) {
		const minutes = 6
		f.run(30 * time.Second)
		f.stopReplicas()
		var costs []*meter
		for minute := range minutes {
			costs = append(costs, f.meter())
			out := f.machines[23-minute]
			for _, m := range f.machines[:6] {
				f.mustTalk("P6", m, out)
			}
			out.doomed = true
			for _, target := range []trust.Target{out.tunnel.own.Target(), f.extraTarget(2 * minute), f.extraTarget(2*minute + 1)} {
				s := f.signers[minute%len(f.signers)]
				s.signer.Revoke([]trust.Target{target}, f.receipts(s))
			}
			f.during(time.Minute, time.Second, func() { f.send(f.machines[0], out) })
		}
		// The first minute has half a minute in which no machine is stale.
		early, late := costs[1], costs[minutes-1]
		f.require(len(late.dials) <= len(early.dials)*5/4, "W1: %d dials in the second minute, and %d in the last", len(early.dials), len(late.dials))
		f.require(late.bytes <= early.bytes*5/4, "W1: %d bytes in the second minute, and %d in the last", early.bytes, late.bytes)
	})
}
