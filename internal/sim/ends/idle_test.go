package ends

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
	"meshlock/internal/role/signer"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/sim"
)

// late is by when a machine that has been silent for the limit must have ended.
const late = limit * 3 / 2

func (w *world) resume(by int, m *machine) {
	w.check(w.finish(func(done func(error)) {
		w.signers[by].Signer.Resume([]trust.Target{m.target}, signer.Motive{}, func(_ ledger.Receipt, err error) { done(err) })
	}))
	w.Run(time.Second)
}

func TestA6AMachineThatStaysAwayIsSuspendedAndNeverRevoked(t *testing.T) {
	withAndWithoutRelays(t, func(w *world) {
		dead := w.in("leeds")[0]
		dead.PowerOff()
		w.becomes(dead, idle, limit-10*time.Second, late) // its last sign of life is from before it stopped
		if w.Run(4 * limit); w.stateOf(dead) != idle {
			w.t.Errorf("it is %s", w.stateOf(dead))
		}
		w.spared(dead)
	})
}

func TestA6AnIdleMachineNeverComesBackUnaskedAndAnySignerResumesIt(t *testing.T) {
	w := small.start(t)
	m := w.in("leeds")[4]
	m.PowerOff()
	w.becomes(m, idle, 0, late)
	m.Restart()
	if w.Run(3 * limit); w.stateOf(m) != idle || m.agent.Status().Standing != agent.StandingSuspended {
		t.Fatalf("it is %s, and says that it is %s", w.stateOf(m), m.agent.Status().Standing)
	}
	w.resume(3, m)
	if w.Run(2 * limit); w.stateOf(m) != member || m.agent.Status().Standing != agent.StandingMember {
		t.Fatalf("it is %s, and says that it is %s", w.stateOf(m), m.agent.Status().Standing)
	}
}

func TestA6ADepotOrASiteThatIsCutOffLosesNoMachine(t *testing.T) {
	withAndWithoutRelays(t, func(w *world) {
		annex := w.in("york")[3:]
		for _, m := range annex {
			m.site.LAN[7] = 1
			m.Restart()
		}
		roamer := w.in("leeds")[5]
		roamer.site = wire.Site{LAN: [8]byte{9}, Mobile: true}
		roamer.Restart()
		w.Run(limit / 2)
		w.cutOff(slices.Concat(w.in("leeds")[:5], annex)) // a mobile machine of the depot goes on answering
		w.Run(5 * limit)
		w.Heal()
		w.Run(limit)
		w.spared()
	})
}

// The two sites have one name, or none, and each has a line of its own.
func TestA6ASiteThatIsCutOffLosesNoMachineWhateverItIsCalled(t *testing.T) {
	for _, name := range []wire.Site{{LAN: [8]byte{7}}, {}} {
		p := small
		p.relays = 2
		w := p.start(t)
		york := w.in("york")
		for i, site := range [][]*machine{york[:3], york[3:]} {
			router := sim.NewNAT(netip.AddrFrom4([4]byte{203, 0, 113, byte(1 + i)}))
			for _, m := range site {
				m.site = name
				m.Hide(router)
				m.Restart()
			}
		}
		w.Run(limit)
		w.cutOff(york[3:])
		w.Run(4 * limit)
		w.spared()
	}
}

func TestA6AMachineIsJudgedThoughNoNeighbourIsOnItsSubnet(t *testing.T) {
	p := small
	p.size = 20
	w := p.start(t)
	leaves := w.in("leeds")[18:]
	for _, m := range leaves {
		m.site.LAN[7] = 1
		m.Restart()
	}
	container := w.join(w.token(admit.TokenSpec{Life: trust.Life{Idle: uint32(limit / time.Second)}}), "leeds")
	container.site = leaves[0].site
	container.Restart()
	w.Run(limit / 2)
	for _, dead := range []*machine{container, leaves[0]} {
		dead.PowerOff()
		w.becomes(dead, idle, limit-10*time.Second, late+limit/4)
	}
}

func TestA6AMachineThatRanWhileItsSiteWasCutOffHasItsWholeTimeAgain(t *testing.T) {
	w := small.start(t)
	site, spare := w.in("leeds"), w.in("leeds")[5]
	spare.PowerOff()
	w.Run(limit * 3 / 4)
	w.cutOff(site)
	spare.Restart()
	w.Run(limit / 2)
	for _, m := range site {
		m.PowerOff()
	}
	w.Heal()
	for _, m := range site[:5] {
		m.Restart()
	}
	w.becomes(spare, idle, limit*3/4, late)
}

func TestASignerThatWasCutOffDatesAnAdmissionByItsBlock(t *testing.T) {
	w := noPolicy.start(t)
	away := w.signers[3]
	w.Isolate(away.Node)
	m := w.join(w.token(admit.TokenSpec{}), "leeds")
	m.PowerOff()
	w.Run(time.Minute)
	w.Heal()
	w.Run(30 * time.Second)
	if seen, others := away.Watch().Sighting(m.target.Slot).Seen, w.signers[0].Watch().Sighting(m.target.Slot).Seen; seen.Sub(others).Abs() > 2*time.Second {
		t.Errorf("it was last seen at %v, and by the others at %v", seen, others)
	}
}

func TestA6AMachineThatNoRollCallHasReachedDoesNotEndWhileTheReplicasWithholdPolls(t *testing.T) {
	w := small.start(t)
	w.Intercept = func(from, to *sim.Node, message wire.Message) bool {
		_, isPoll := message.(*wire.Poll)
		return !isPoll && (from.Name != "booth" && to.Name != "booth" || slices.Contains(w.replicas, from) || slices.Contains(w.replicas, to))
	}
	booth, err := w.tryJoin(w.token(admit.TokenSpec{}), "booth", "leeds")
	w.check(err)
	for _, other := range w.machines {
		w.Cut(booth.Node, other.Node)
		w.Cut(other.Node, booth.Node)
	}
	w.Run(4 * limit)
	w.spared()
}

func TestA6AMobileMachineEndsThoughItsLastNetworkHadNoOther(t *testing.T) {
	w := small.start(t)
	m := w.in("leeds")[5]
	m.site = wire.Site{LAN: [8]byte{9}, Mobile: true}
	m.Restart()
	w.Run(limit / 2)
	m.PowerOff()
	w.becomes(m, idle, 0, late)
}

// roam gives a machine a carrier's NAT to itself.
func (w *world) roam(m *machine) *machine {
	m.site = wire.Site{Mobile: true}
	m.Hide(sim.NewNAT(netip.AddrFrom4([4]byte{203, 0, 113, byte(m.target.Slot)})))
	m.Restart()
	return m
}

func TestA6MobileMachinesDoNotEndWhileTheServersAreCutOffWithTheirDepot(t *testing.T) {
	for name, relaysOutside := range map[string]bool{"with the relays": false, "from the relays": true} {
		t.Run(name, func(t *testing.T) {
			p := small
			p.relays = 2
			w := p.start(t)
			hq := w.in("hq")
			outside := []*machine{w.roam(hq[5])}
			if relaysOutside {
				container := w.join(w.token(admit.TokenSpec{Life: trust.Life{Idle: uint32(limit / time.Second)}}), "hq")
				outside = append(outside, w.roam(container), hq[0], hq[1])
			} else {
				outside = append(outside, w.roam(hq[4]))
			}
			w.Run(limit / 2)
			w.cutOff(slices.Concat(outside, w.in("leeds"), w.in("york")))
			w.Run(3 * limit)
			w.Heal()
			w.Run(limit)
			w.spared()
			outside[1].PowerOff()
			w.becomes(outside[1], idle, limit-30*time.Second, late)
		})
	}
}

func TestA6AnOutageOfTheServersEndsNoMachine(t *testing.T) {
	w := small.start(t)
	servers := slices.Clone(w.replicas)
	for _, s := range w.signers {
		servers = append(servers, s.Node)
	}
	for _, down := range [][]*sim.Node{servers[:3], servers[3:], servers} {
		for _, n := range down {
			n.PowerOff()
		}
		w.Run(2 * limit)
		for _, n := range down {
			n.Restart()
		}
		w.Run(limit)
	}
	for _, s := range w.signers {
		s.Pause()
		w.After(2*limit, s.Node.Resume)
	}
	w.Run(3 * limit)
	w.spared()
	dead := w.in("york")[5]
	dead.PowerOff()
	w.becomes(dead, idle, 0, late)
}

// One machine follows only the replicas, and another's parents keep it from the signers too.
func TestA6ALyingCoordinatorEndsNoMachine(t *testing.T) {
	withAndWithoutRelays(t, func(w *world) {
		alone, hidden, dead := w.in("leeds")[5], w.in("york")[5], w.in("york")[4]
		alone.direct = true
		alone.Restart()
		dead.PowerOff()
		w.Intercept = func(from, to *sim.Node, m wire.Message) bool {
			switch m.(type) {
			case *wire.Poll, *wire.Reports, *wire.Bulletins:
				return !slices.Contains(w.replicas, from)
			case *wire.Summons, *wire.RollAnswers:
				if slices.Contains(w.replicas, to) {
					w.t.Errorf("%s has sent a replica %T", from, m)
				}
				return to != hidden.Node
			}
			return true
		}
		w.Run(4 * limit)
		if w.spared(dead); w.stateOf(dead) != idle {
			w.t.Errorf("the dead machine is %s", w.stateOf(dead))
		}
	})
}

func TestA6AMachineThatReachesOnlyTheReplicasDoesNotEnd(t *testing.T) {
	w := small.start(t)
	m := w.in("leeds")[5]
	for _, other := range w.machines {
		w.Cut(m.Node, other.Node)
		w.Cut(other.Node, m.Node)
	}
	for _, s := range w.signers {
		w.Cut(s.Node, m.Node)
		w.Cut(m.Node, s.Node)
	}
	w.Run(4 * limit)
	w.spared()
}

func TestA6WrongClocksEndNoMachineForIdleness(t *testing.T) {
	w := small.start(t)
	resting := w.in("leeds")[5]
	resting.PowerOff()
	for step := range 30 {
		for _, s := range w.signers {
			s.Skew = time.Duration(step%3-1) * 400 * 24 * time.Hour
		}
		w.Run(2 * time.Second)
	}
	resting.Restart()
	w.Run(2 * limit)
	w.spared()
}

func TestA6AMachineThatRunsOnlyBetweenRollCallsDoesNotEnd(t *testing.T) {
	p := small
	p.expireAfter = 9 * time.Minute // a roll call every 64 s
	w := p.start(t)
	m, called := w.in("leeds")[5], time.Duration(0)
	w.Intercept = func(_, _ *sim.Node, message wire.Message) bool {
		if _, is := message.(*wire.Summons); is {
			called = w.Elapsed()
		}
		return true
	}
	for range 3 {
		m.PowerOff()
		w.Run(p.expireAfter / 2)
		w.RunUntil(2*time.Minute, func() bool { return w.Elapsed() == called })
		w.Run(35 * time.Second)
		m.Restart()
		w.Run(10 * time.Second)
	}
	w.spared()
}

// A quorum of signers comes back with disks from when the machine was about to end. It has run since, and is resting again.
func TestA6SignersWithOldDisksDoNotEndAMachineEarly(t *testing.T) {
	w := small.start(t)
	m := w.in("leeds")[5]
	w.Run(35 * time.Second) // so that the signers store their registers just before the backup
	m.PowerOff()
	w.Run(limit * 7 / 8)
	var backups []*kvtest.Memory
	for _, s := range w.signers[1:] {
		backups = append(backups, s.db.Clone())
	}
	m.Restart()
	w.Run(limit)
	m.PowerOff()
	for _, other := range w.machines {
		if other != m {
			other.Restart() // and so forgets its neighbours
		}
	}
	for i, s := range w.signers[1:] {
		s.PowerOff()
		s.db = backups[i]
		s.Restart()
	}
	w.becomes(m, idle, limit-10*time.Second, 2*late)
}

func TestA6BeyondItsRateADepotLosesNoMoreMachines(t *testing.T) {
	p := small
	p.size = 20
	w := p.start(t)
	dead := w.in("leeds")[10:]
	for _, m := range dead {
		m.PowerOff()
	}
	ended := func() (count int) {
		return len(slices.DeleteFunc(slices.Clone(dead), func(m *machine) bool { return w.stateOf(m) == member }))
	}
	w.Run(2 * limit)
	for _, s := range w.signers { // none forgets how many have ended
		s.Restart()
		w.Run(limit / 4)
	}
	if w.Run(2 * limit); ended() != 2 {
		t.Fatalf("%d of 20 machines have ended, at a rate of 10%%", ended())
	}
	w.approve(signer.Draft{Edit: proposal.Edit{ExpireRate: new(uint8(100))}})
	if w.Run(late); ended() != len(dead) {
		t.Fatalf("only %d have ended since approvers raised the rate", ended())
	}
	w.spared(dead...)
}

func (w *world) propose(draft signer.Draft) (made *proposal.Proposal) {
	w.check(w.finish(func(done func(error)) {
		w.signers[0].Propose(draft, func(p *proposal.Proposal, err error) {
			made = p
			done(err)
		})
	}))
	return made
}

func (w *world) enact(p *proposal.Proposal) {
	_, err := w.signers[1].Approve(p)
	w.check(err)
	w.Run(5 * time.Second)
}

func (w *world) approve(draft signer.Draft) { w.enact(w.propose(draft)) }

func TestA6WhatAThiefResumesDuringItsRemovalIsSuspendedAgain(t *testing.T) {
	p := small
	p.signers = 5
	w := p.start(t)
	m := w.in("leeds")[5]
	m.PowerOff()
	w.becomes(m, idle, 0, late)
	m.Restart()
	removal := w.propose(signer.Draft{Edit: proposal.Edit{Remove: []proposal.Removal{{Signer: w.head().Authority().Signers[4].Name, Stolen: true, CutOff: new(w.head().Height())}}}})
	w.resume(4, m)
	if w.enact(removal); w.head().Authority().Active(4) != nil || w.stateOf(m) != idle {
		t.Fatalf("the machine is %s", w.stateOf(m))
	}
	w.resume(2, m)
	if w.Run(limit); w.stateOf(m) != member {
		t.Fatalf("after an honest signer has resumed it, the machine is %s", w.stateOf(m))
	}
}

func TestASignerKeepsWhatItHasSeenThroughARestart(t *testing.T) {
	p := small
	p.expireAfter = 9 * time.Minute
	w := p.start(t)
	dead, s := w.in("leeds")[5], w.signers[2]
	w.Run(3 * time.Minute)
	dead.PowerOff()
	w.Run(6 * time.Minute)
	before := s.Watch().Sighting(dead.target.Slot)
	s.Restart()
	w.Run(time.Second)
	if after := s.Watch().Sighting(dead.target.Slot); before.Seen.IsZero() || after.Seen != before.Seen || after.Silent < before.Silent/2 || after.Silent > before.Silent {
		t.Errorf("it had %+v, and has %+v", before, after)
	}
}

func TestWithoutAPolicyASignerStillSaysWhatItHasObserved(t *testing.T) {
	w := noPolicy.start(t)
	dead, cut, watch := w.in("leeds")[5], w.in("york"), w.signers[0].Watch()
	w.Run(time.Minute)
	dead.PowerOff()
	w.cutOff(cut)
	w.Run(time.Minute)
	for range 2 { // a command may be repeated at once
		w.check(w.finish(func(done func(error)) {
			watch.Look(func(answered bool) { done(map[bool]error{false: errors.New("nobody has answered")}[answered]) })
		}))
	}
	for _, m := range w.machines {
		seen, isCut := watch.Sighting(m.target.Slot), slices.Contains(cut, m)
		switch {
		case m == dead && (seen.Unheard < time.Minute || seen.Unheard > 80*time.Second), m != dead && !isCut && (seen.Unheard > 0 || seen.Seen.IsZero()),
			isCut && (seen.Unheard == 0 || seen.Unheard > 10*time.Second),
			seen.Unwitnessed != isCut, seen.Silent > 0:
			t.Errorf("%s in %s: %+v", m.Name, m.depot, seen)
		}
	}
}

// Its answers are then verified after their round has been given up.
func TestASignerThatIsHeldUpDuringARollCallGoesOn(t *testing.T) {
	p := small
	p.expireAfter = 16 * time.Second // a roll call every 2 s
	w := p.start(t)
	held := w.signers[0].Node
	for phase := time.Duration(0); phase < 100*time.Millisecond; phase += 5 * time.Millisecond {
		w.Run(4*time.Second - w.Elapsed()%(2*time.Second) + phase)
		held.Pause()
		w.Run(3 * time.Second)
		held.Resume()
	}
	w.Run(p.expireAfter)
	w.spared()
}
