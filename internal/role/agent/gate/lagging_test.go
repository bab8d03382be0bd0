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
	l.view = viewOf(l.Network)
	l.own = l.Credential(l.machines[0])
	return l
}

func (l *laggard) learnPageOf(slot uint32) {
	l.view.Head = trusttest.Must(l.view.Head.Learn(l.Verifier, l.State.Prove(slot, l.view.Head.Height())))
}

// restart builds the sight again from what a store keeps of it.
func (l *laggard) restart() {
	stored := l.view.Head.EvidenceBeyond(l.view.Head.Whole())
	l.view.Head = l.view.Head.Whole()
	for i := range stored {
		l.view.Head = trusttest.Must(l.view.Head.Learn(l.Verifier, &stored[i]))
	}
}

func (l *laggard) takesCallsFrom(m *trusttest.Machine) bool { return len(l.accessWith(m).In) > 0 }

func (l *laggard) accessWith(m *trusttest.Machine) *rules.Access {
	told, peer := new(lastPeer), l.Credential(m)
	g := gate.New(gate.Config{Tunnel: told, Release: func(uint32) {}})
	g.Show(l.own)
	err := g.Add(l.view, &gate.Live{Peer: gate.Peer{Credential: peer}, Pass: trusttest.Must(l.view.Judge(peer))}, nil)
	if errors.Is(err, gate.ErrUnproved) {
		return new(rules.Access)
	}
	return trusttest.Must(told, err).Terms.Access()
}

func TestP7ALaterCheckpointBringsNoEarlierRulesBack(t *testing.T) {
	l := newLaggard()
	l.Commit(l.Rotate(l.machines[2]), l.Set(func(s *trust.Settings) { s.SetAccess(enforcing()) }))
	l.learnPageOf(roster.PageSlots)
	if l.takesCallsFrom(l.machines[1]) {
		t.Fatal("the checkpoint's rules never applied")
	}
	for i := range 3 {
		l.Commit(l.Amend(0, l.Retag(l.machines[roster.PageSlots+i], trust.TagSet(staff))))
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

func TestP7AMachineThatHasLostAHeadWaitsForItsOwnTags(t *testing.T) {
	l := newLaggard()
	peer := l.machines[roster.PageSlots]
	l.Commit(l.Amend(0, l.Retag(peer, trust.TagSet(staff))))
	l.view = viewOf(l.Network)
	l.Commit(l.Amend(0, l.Retag(l.machines[0], "")))
	l.view.Floor = l.State.Height()
	l.learnPageOf(roster.PageSlots)
	if len(l.accessWith(peer).Out) > 0 {
		t.Error("the peer's page alone brings back the tag that the machine had lost")
	}
	l.learnPageOf(0)
	if access := l.accessWith(peer); len(access.Out) > 0 || len(access.In) == 0 {
		t.Errorf("with both pages the access is %+v", access)
	}
}

func TestP7EarlierRulesDoNotMeetALaterDepot(t *testing.T) {
	l := newLaggard()
	peer := l.machines[roster.PageSlots]
	l.Commit(l.Set(func(s *trust.Settings) {
		s.SetAccess(enforcing(rules.Rule{Name: "south", To: rules.Selector{Depots: []string{"south"}}, Ports: rules.Everything()}))
	}))
	l.view = viewOf(l.Network)
	l.Commit(l.Set(func(s *trust.Settings) { s.SetAccess(enforcing()) }))
	l.Commit(l.Amendment(l.Relabel(peer, "", "south")))
	l.learnPageOf(roster.PageSlots)
	if len(l.accessWith(peer).Out) > 0 {
		t.Error("the machine may call a peer that no head lets it call")
	}
}

func TestA2EarlierRulesGiveANewcomerOnlyWhatItsSignerCouldThenGrant(t *testing.T) {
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
		want   bool
	}{
		{"a tag that did not exist", 1, guest, false},
		{"a tag that its signer could not grant", 1, staff, false},
		{"a tag that its signer could grant", 0, staff, true},
	} {
		newcomer := l.NewMachine("south")
		l.Commit(l.AdmitTagged(c.signer, trust.TagSet(c.tag), newcomer))
		l.learnPageOf(l.Credential(newcomer).Slot)
		if got := l.takesCallsFrom(newcomer); got != c.want {
			t.Errorf("a newcomer with %s: access is %v, want %v", c.what, got, c.want)
		}
	}
}

// The liar shows any true checkpoints, pages and whole heads, in any order, and the machine may restart from what it stores.
func TestP7AccessIsNeverWiderThanAtOneTrueHeadAndNeverGoesBack(t *testing.T) {
	if fault := misleadLaggards(false); fault != nil {
		t.Error(fault)
	}
}

func TestP7ALaggardSeesThatATagWasTakenOffAndGivenBack(t *testing.T) {
	if fault := misleadLaggards(true); fault != nil {
		t.Error(fault)
	}
}

// changeAtRandom changes rules and tags, and returns each head with the access to a peer there.
func (l *laggard) changeAtRandom(random *rand.Rand, peer *trusttest.Machine, tagsComeBack bool) (heads []*trust.State, truth []*rules.Access) {
	heads, truth = []*trust.State{l.State}, []*rules.Access{l.accessWith(peer)}
	for port := range uint16(16) {
		if retagged := random.IntN(6); retagged < 3 && port > 0 {
			m := []*trusttest.Machine{l.machines[0], peer, l.machines[2*roster.PageSlots]}[retagged]
			k, tag := l.Credential(m), guest
			if tagsComeBack && l.State.Entry(k.Slot).Binding.Tags == trust.TagSet(guest) {
				tag = staff
			}
			if l.TagsOf(m) == trust.TagSet(tag) {
				continue
			}
			l.Commit(l.Amendment(l.Retag(m, trust.TagSet(tag))))
		} else {
			l.Commit(l.Rotate(l.machines[random.IntN(3)*roster.PageSlots+1]), l.SetRules([]trust.Tag{{Name: "staff"}, {Name: "guest"}}, portForEachPair(4*port)))
		}
		l.view.Head = &l.State.Sight
		heads, truth = append(heads, l.State), append(truth, l.accessWith(peer))
	}
	return heads, truth
}

// misleadLaggards returns the first access that is too wide. In its histories, a tag that a machine has lost may come back only if asked.
func misleadLaggards(tagsComeBack bool) error {
	for seed := range uint64(6) {
		l, random := newLaggard(), rand.New(rand.NewPCG(seed, 0))
		peer := l.machines[roster.PageSlots]
		heads, truth := l.changeAtRandom(random, peer, tagsComeBack)
		for round := range 100 {
			whole, reached := 0, 0
			l.view.Head = &heads[0].Sight
			for step := range 12 {
				shown := random.IntN(min(2*step+2, len(heads)))
				switch sight := l.view.Head; random.IntN(8) {
				case 0:
					whole = max(whole, shown)
					l.view.Head = sight.Over(heads[whole])
				case 1:
					l.restart()
				default:
					next, err := sight.Learn(l.Verifier, heads[shown].Prove(random.Uint32N(3)*roster.PageSlots, 0))
					if !errors.Is(err, trust.ErrWrongEpoch) { // a trail keeps only recent epochs, and takes no page from the others
						l.view.Head = trusttest.Must(next, err)
					}
				}
				reached = max(reached, whole)
				access := l.accessWith(peer)
				ahead := slices.IndexFunc(truth[reached:], access.Equal)
				provedApart := l.view.Head.At(0) != l.view.Head.At(roster.PageSlots) // then the pair may have to wait
				if ahead < 0 && (!provedApart || !access.Equal(new(rules.Access))) {
					return fmt.Errorf("seed %d, round %d, step %d: no head from number %d on allows %v", seed, round, step, reached, access)
				}
				reached += max(ahead, 0)
			}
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
