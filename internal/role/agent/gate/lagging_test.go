package gate_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/role/agent/gate"
)

// A laggard gets no blocks, and only the pages that a liar chooses to show it. At its whole head, machines with tags may call each other.
type laggard struct {
	*trusttest.Network
	*gate.Gate
	machines []*trusttest.Machine
	view     gate.View
	own      *trust.Credential
}

const staff, guest trust.TagID = 0, 1

func newLaggard() *laggard {
	l := &laggard{Network: trusttest.New(1, 4)}
	l.machines = l.Enrol(0, "north", 3*roster.PageSlots)
	l.Commit(l.SetRules([]trust.Tag{{Name: "staff", Granters: []trust.SignerID{0}}}, enforcing(rules.Rule{Name: "all", Ports: rules.Everything()})))
	l.Commit(l.Amend(0, l.Retag(l.machines[0], trust.TagSet(staff))))
	l.Commit(l.Amend(0, l.Retag(l.machines[1], trust.TagSet(staff))))
	l.own = l.Credential(l.machines[0])
	l.start(viewOf(l.Network))
	return l
}

// start keeps each head of the gate as the floor, as an agent does.
func (l *laggard) start(v gate.View) {
	l.view = v
	l.Gate = gate.New(gate.Config{Tunnel: new(lastPeer), Release: func(uint32) {}, Moved: func(head *trust.Sight) { l.view.Floor = max(l.view.Floor, head.Height()) }})
	l.Show(l.own)
	l.see(v.Head)
}

func (l *laggard) see(sight *trust.Sight) {
	l.view.Head = sight
	l.Review(l.view, gate.Scope{}, l.own)
}

func (l *laggard) learnPageOf(slot uint32) {
	l.see(trusttest.Must(l.view.Head.Learn(l.Verifier, l.State.Prove(slot, l.view.Head.Height()))))
}

// restart builds the sight again from what a store keeps of it.
func (l *laggard) restart() {
	v, stored := l.view, l.view.Head.EvidenceBeyond(l.view.Head.Whole())
	v.Head = v.Head.Whole()
	for i := range stored {
		v.Head = trusttest.Must(v.Head.Learn(l.Verifier, &stored[i]))
	}
	l.start(v)
}

// call returns the access of a caller, which becomes a live peer, or nil if it must wait.
func (l *laggard) call(k *trust.Credential) *rules.Access {
	pass, err := l.view.Judge(k)
	if err == nil {
		err = l.Add(l.view, &gate.Live{Peer: gate.Peer{Credential: k}, Pass: pass}, nil)
	}
	if errors.Is(err, gate.ErrUnproved) {
		return nil
	}
	return trusttest.Must(l.At(k.Slot), err).Terms().Access()
}

func (l *laggard) takesCallsFrom(m *trusttest.Machine) bool {
	access := l.call(l.Credential(m))
	return access != nil && len(access.In) > 0
}

func (l *laggard) mayCall(m *trusttest.Machine) bool {
	access := l.call(l.Credential(m))
	return access != nil && len(access.Out) > 0
}

func TestP7ALaterCheckpointBringsNoEarlierRulesBack(t *testing.T) {
	l := newLaggard()
	l.Commit(l.Rotate(l.machines[2]), l.Set(func(s *trust.Settings) { s.SetAccess(enforcing()) }))
	l.learnPageOf(0)
	if l.takesCallsFrom(l.machines[1]) {
		t.Fatal("the checkpoint's rules never applied")
	}
	for i := range 3 {
		l.Commit(l.Rotate(l.machines[2]), l.Amend(0, l.Retag(l.machines[roster.PageSlots+i], trust.TagSet(staff))))
		l.learnPageOf(roster.PageSlots)
		if l.takesCallsFrom(l.machines[1]) {
			t.Fatal("a change of another machine's tags has brought the earlier rules back")
		}
	}
	if held := len(l.view.Head.Parts()); held > 3 {
		t.Errorf("the machine holds %d checkpoints", held)
	}

	l.restart()
	if l.takesCallsFrom(l.machines[1]) {
		t.Error("the stored evidence brings the earlier rules back")
	}
}

// stale-3: whichever rules the machine says that it goes by, those decide for a caller whose page is withheld.
func TestP7TheRulesThatAMachineReportsDecideForEveryPair(t *testing.T) {
	l := newLaggard()
	near, far := l.machines[1], l.machines[roster.PageSlots]
	l.Commit(l.Amend(0, l.Retag(far, trust.TagSet(staff))))
	l.start(viewOf(l.Network))
	l.Commit(l.Amend(0, l.Retag(l.machines[roster.PageSlots+1], trust.TagSet(staff))))
	l.Commit(l.Set(func(s *trust.Settings) { s.SetAccess(enforcing()) }))
	l.learnPageOf(0)
	reportsRules := func() bool { return len(trusttest.Must(l.Terms(l.view, l.own)).Rules.Rules) > 0 }
	if !l.takesCallsFrom(far) || !l.takesCallsFrom(near) || !reportsRules() {
		t.Error("a checkpoint that lacks a live peer's page has taken force")
	}
	l.restart()
	if l.takesCallsFrom(near) || l.takesCallsFrom(far) || reportsRules() {
		t.Error("the checkpoint decides for one pair, and not for the other")
	}
}

func TestP7AMachineThatHasLostAHeadWaitsForItsOwnTags(t *testing.T) {
	l := newLaggard()
	peer := l.machines[roster.PageSlots]
	l.Commit(l.Amend(0, l.Retag(peer, trust.TagSet(staff))))
	v := viewOf(l.Network)
	l.Commit(l.Amend(0, l.Retag(l.machines[0], "")))
	v.Floor = l.State.Height()
	l.start(v)
	l.learnPageOf(roster.PageSlots)
	if l.mayCall(peer) {
		t.Error("the peer's page alone brings back the tag that the machine had lost")
	}
	l.learnPageOf(0)
	if l.mayCall(peer) || !l.takesCallsFrom(peer) {
		t.Errorf("with both pages the access is %+v", l.call(l.Credential(peer)))
	}
}

func TestP7EarlierRulesDoNotMeetALaterDepot(t *testing.T) {
	l := newLaggard()
	peer := l.machines[roster.PageSlots]
	l.Commit(l.Set(func(s *trust.Settings) {
		s.SetAccess(enforcing(rules.Rule{Name: "south", To: rules.Selector{Depots: []string{"south"}}, Ports: rules.Everything()}))
	}))
	l.start(viewOf(l.Network))
	l.Commit(l.Rotate(l.machines[2]), l.Set(func(s *trust.Settings) { s.SetAccess(enforcing()) }))
	l.Commit(l.Amendment(l.Relabel(peer, "", "south")))
	l.learnPageOf(roster.PageSlots)
	if l.mayCall(peer) {
		t.Error("the machine may call a peer that no head lets it call")
	}
}

func TestA2EarlierRulesGiveANewcomerNothing(t *testing.T) {
	l := newLaggard()
	l.Commit(l.Set(func(s *trust.Settings) {
		s.Tags = []trust.Tag{{Name: "staff", Granters: []trust.SignerID{0, 1}}, {Name: "guest", Granters: []trust.SignerID{1}}}
		s.SetAccess(enforcing())
	}))
	l.Commit(l.Amend(0, l.Retag(l.machines[2], trust.TagSet(staff))))
	for _, c := range []struct {
		what   string
		signer trust.SignerID
		tag    trust.TagID
	}{
		{"a tag that did not exist", 1, guest},
		{"a tag that its signer could not grant", 1, staff},
		{"a tag that its signer could grant", 0, staff},
	} {
		newcomer := l.NewMachine("south")
		l.Commit(l.AdmitTagged(c.signer, trust.TagSet(c.tag), newcomer))
		if l.learnPageOf(l.Credential(newcomer).Slot); l.takesCallsFrom(newcomer) {
			t.Errorf("a newcomer with %s has access", c.what)
		}
	}
}

// The liar shows any true checkpoints, pages and whole heads, in any order, and the machine may restart from what it stores.
func TestP7EveryPairHasTheAccessOfTheGatesHeadWhichNeverGoesBack(t *testing.T) {
	if fault := misleadLaggards(false); fault != nil {
		t.Error(fault)
	}
}

func TestP7ALaggardSeesThatATagWasTakenOffAndGivenBack(t *testing.T) {
	if fault := misleadLaggards(true); fault != nil {
		t.Error(fault)
	}
}

// changeAtRandom changes rules and the tags of some machines, and returns each head.
func (l *laggard) changeAtRandom(random *rand.Rand, tagged []*trusttest.Machine, tagsComeBack bool) (heads []*trust.State) {
	heads = []*trust.State{l.State}
	for port := range uint16(16) {
		if retagged := random.IntN(6); retagged < len(tagged) && port > 0 {
			m, tag := tagged[retagged], guest
			if tagsComeBack && l.TagsOf(m) == trust.TagSet(guest) {
				tag = staff
			}
			if l.TagsOf(m) == trust.TagSet(tag) {
				continue
			}
			l.Commit(l.Amendment(l.Retag(m, trust.TagSet(tag))))
		} else {
			l.Commit(l.Rotate(l.machines[random.IntN(3)*roster.PageSlots+1]), l.SetRules([]trust.Tag{{Name: "staff"}, {Name: "guest"}}, portForEachPair(4*port)))
		}
		heads = append(heads, l.State)
	}
	return heads
}

// accessAt works out from a whole head what its rules allow between two machines.
func accessAt(head *trust.State, own, peer *trust.Credential) *rules.Access {
	machine := func(k *trust.Credential) rules.Machine {
		return rules.Machine{Tags: head.Entry(k.Slot).Binding.Tags, Depot: k.Depot}
	}
	return trusttest.Must(rules.Decode(head.Settings().Tags, head.Settings().Access())).Access(machine(own), machine(peer))
}

// misleadLaggards returns the first breach. In its histories, a tag that a machine has lost may come back only if asked.
func misleadLaggards(tagsComeBack bool) error {
	for seed := range uint64(6) {
		l, random := newLaggard(), rand.New(rand.NewPCG(seed, 0))
		first, tagged := l.view, []*trusttest.Machine{l.machines[0], l.machines[roster.PageSlots], l.machines[2*roster.PageSlots]}
		heads := l.changeAtRandom(random, tagged, tagsComeBack)
		for round := range 100 {
			l.start(first)
			for step := range 12 {
				if err := l.mislead(random, heads, heads[random.IntN(min(2*step+2, len(heads)))], l.Credential(tagged[1+random.IntN(2)])); err != nil {
					return fmt.Errorf("seed %d, round %d, step %d: %w", seed, round, step, err)
				}
			}
		}
	}
	return nil
}

func (l *laggard) mislead(random *rand.Rand, heads []*trust.State, shown *trust.State, caller *trust.Credential) error {
	sight, reached, live := l.view.Head, l.Head().Height(), l.Len()
	switch random.IntN(8) {
	case 0:
		if shown.Height() > sight.Whole().Height() {
			l.see(sight.Over(shown))
		}
	case 1:
		l.restart()
		live = 0
	default:
		next, err := sight.Learn(l.Verifier, shown.Prove(random.Uint32N(3)*roster.PageSlots, 0))
		if !errors.Is(err, trust.ErrWrongEpoch) { // a trail keeps only recent epochs, and takes no page from the others
			l.see(trusttest.Must(next, err))
		}
	}
	if l.Len() < live {
		return errors.New("a live peer was dropped")
	}
	if l.call(caller) == nil && l.Head().Known.Whole() {
		return errors.New("a machine that goes by a whole head keeps a member waiting")
	}
	if height := l.Head().Height(); height < reached {
		return fmt.Errorf("the head went back from %d to %d", reached, height)
	}
	head := heads[slices.IndexFunc(heads, func(h *trust.State) bool { return h.Height() == l.Head().Height() })]
	for p := range l.All() {
		if got, want := p.Terms().Access(), accessAt(head, l.own, p.Credential); !got.Equal(want) {
			return fmt.Errorf("at height %d the access is %v, want %v", head.Height(), got, want)
		}
	}
	return nil
}

// portForEachPair gives each pair of the two tags a port of its own.
func portForEachPair(first uint16) string {
	var list []rules.Rule
	for i := range trust.TagID(4) {
		from, to := rules.Selector{Tags: []roster.Tags{trust.TagSet(i / 2)}}, rules.Selector{Tags: []roster.Tags{trust.TagSet(i % 2)}}
		list = append(list, rules.Rule{Name: fmt.Sprint(i), From: from, To: to, Ports: rules.Range(rules.TCP, first+uint16(i), first+uint16(i))})
	}
	return enforcing(list...)
}
