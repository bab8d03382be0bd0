package bulletin

import (
	"fmt"
	"math"
	"net/netip"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

var (
	office, yard   = wire.Fact{Site: wire.Site{LAN: [8]byte{1}}}, wire.Fact{Site: wire.Site{LAN: [8]byte{2}}}
	raised, clears = wire.Fact{Topic: wire.TopicClone, Alarm: true}, wire.Fact{Topic: wire.TopicClone}
)

// A bench has a log, and servers that do nothing but keep bulletins.
type bench struct {
	*testing.T
	*trusttest.Network
	world  *sim.World
	blocks []trust.Applied
	states []*trust.State
	nodes  uint16
}

func newBench(t *testing.T) *bench {
	b := &bench{T: t, Network: trusttest.New(1, 4), world: sim.NewWorld(1)}
	t.Cleanup(b.world.Close)
	return b
}

func (b *bench) commit(u trust.Update) {
	b.blocks = append(b.blocks, b.Commit(u))
	b.states = append(b.states, b.State)
}

func (b *bench) enrol(count int) (all []*trusttest.Machine) {
	for len(all) < count {
		batch := make([]*trusttest.Machine, min(count-len(all), 200))
		for i := range batch {
			batch[i] = b.NewMachine("hq")
		}
		b.commit(b.Admit(0, batch...))
		all = append(all, batch...)
	}
	return all
}

func (b *bench) add(key trust.PublicKey, boot func(node.Env) error) *sim.Node {
	b.nodes++
	return b.world.Add(fmt.Sprint("node", b.nodes), netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 1, byte(b.nodes >> 8), byte(b.nodes)}), 7410), key, boot)
}

type server struct {
	*sim.Node
	*Exchange
	// posts holds when each bulletin came from a machine, and passed counts those from servers.
	posts  []time.Duration
	passed int
}

// server starts one with an empty log.
func (b *bench) server() *server {
	s, db := &server{}, kvtest.NewMemory()
	s.Node = b.add(trust.PublicKey{byte(b.nodes), 1}, func(env node.Env) error {
		live, err := ledger.Start(env, db, func(db kv.Map) (*ledger.Ledger, error) { return ledger.Open(db, b.Genesis, b.Verifier) })
		if err == nil {
			s.Exchange, err = Open(env, live, b.Verifier, true)
		}
		env.Accept(s)
		return err
	})
	b.world.Run(time.Second)
	return s
}

func (b *bench) catchUp(s *server) *server {
	for i, applied := range b.blocks {
		if b.states[i].Height() > s.ledger.State().Height() {
			trusttest.Must(s, s.ledger.Append(b.states[i], []trust.Applied{applied}))
		}
	}
	s.Advanced()
	return s
}

func (s *server) Opened(node.Link)               {}
func (s *server) Closed(link node.Link, _ error) { s.Forget(link) }

func (s *server) Received(link node.Link, message wire.Message) {
	switch m := message.(type) {
	case *wire.PostBulletin:
		s.posts = append(s.posts, s.env.Uptime())
		s.Post(link.Peer(), m.Bulletin, func(later *wire.Bulletin) { node.Send(link, &wire.BulletinKept{Tag: m.Tag, Later: later}) })
	case *wire.Bulletins:
		s.passed += len(m.List)
	}
	s.Handle(link, message)
}

func (s *server) link(to *server) { s.Greet(s.env.Dial(to.Address().String(), to.Key, s)) }

func (b *bench) post(s *server, m *trusttest.Machine, fact wire.Fact, serial uint64) bool {
	return s.Post(m.Identity.Public(), wire.SignBulletin(b.ID, m.Identity, fact, serial), func(*wire.Bulletin) {})
}

// A disk is one copy of a machine.
type disk struct {
	Teller
	fact wire.Fact
	key  trust.NodeKey
}

func (b *bench) boot(m *trusttest.Machine, replica *server, fleetSize int) *disk {
	d := &disk{key: trust.NodeKey{1}}
	b.add(m.Identity.Public(), func(env node.Env) error {
		d.Teller = Teller{Record: &Record{}, Machine: Machine{
			Env: env, Verifier: b.Verifier, Network: b.ID, Identity: m.Identity, Size: func() int { return fleetSize }, Changed: func() {},
			Client: client.New(env, client.Config{Coordinators: []trust.Coordinator{{Address: replica.Address().String(), Key: replica.Key}}}),
			Review: func() { d.Tell(d.fact, d.key, false) },
		}}
		return nil
	})
	b.world.Run(time.Millisecond)
	return d
}

func (b *bench) tell(d *disk, fact wire.Fact) {
	d.fact = fact
	d.Tell(fact, d.key, true)
	b.world.Run(time.Second)
}

func TestOnlyAMachinesOwnLatestWordCounts(t *testing.T) {
	b := newBench(t)
	machines := b.enrol(2)
	m, other, s, liar := machines[0], machines[1], b.catchUp(b.server()), b.catchUp(b.server())
	liar.link(s)
	b.world.Run(time.Second)
	b.post(s, m, office, 1)
	b.post(s, m, yard, 2)
	b.post(s, m, office, 1)
	forgery := wire.SignBulletin(b.ID, other.Identity, office, 3)
	forgery.Identity = m.Identity.Public()
	foreign, stranger := wire.SignBulletin(trust.Hash{1}, m.Identity, office, 3), b.NewMachine("hq")
	if s.Post(forgery.Identity, forgery, nil) || s.Post(foreign.Identity, foreign, nil) || b.post(s, stranger, raised, 1) ||
		s.Post(other.Identity.Public(), wire.SignBulletin(b.ID, m.Identity, office, 3), nil) {
		t.Error("a bulletin was taken that its sender may not post")
	}
	node.Send(liar.peers[0].link, &wire.Bulletins{List: []wire.Bulletin{
		forgery, foreign, wire.SignBulletin(b.ID, m.Identity, office, 1), wire.SignBulletin(b.ID, stranger.Identity, office, 1),
	}})
	b.world.Run(time.Second)
	s.Restart()
	b.world.Run(time.Second)
	if sites := s.Sites(); s.passed != 4 || len(sites) != 1 || s.CloneAlarm(stranger.Identity.Public()) || sites[m.Identity.Public()] != yard.Site {
		t.Errorf("after %d false bulletins and a restart it has %v", s.passed, sites)
	}
}

func TestARevokedMachineLosesItsSiteAndCannotClearItsAlarm(t *testing.T) {
	b := newBench(t)
	m, s := b.enrol(1)[0], b.server()
	b.post(b.catchUp(s), m, office, 1)
	b.commit(b.Revoke(0, m))
	if b.catchUp(s); !b.post(s, m, raised, 1) || b.post(s, m, clears, 2) || b.post(s, m, yard, 2) {
		t.Error("it must be able to raise an alarm, and nothing else")
	}
	empty := b.catchUp(b.server())
	empty.link(s)
	b.world.Run(time.Second)
	for _, each := range []*server{s, empty} {
		if len(each.Sites()) > 0 || !each.CloneAlarm(m.Identity.Public()) {
			t.Errorf("%s lacks the alarm, or has the sites %v", each.Name, each.Sites())
		}
	}
}

func TestAServerThatIsBehindGetsAllOnceItHasCaughtUp(t *testing.T) {
	b := newBench(t)
	machines, s, empty := b.enrol(1000), b.server(), b.server()
	b.catchUp(s)
	for _, m := range machines {
		b.post(s, m, office, 1)
	}
	s.link(empty)
	if b.world.Run(time.Minute); !empty.Fetching() || empty.passed != len(machines) {
		t.Errorf("while its log was behind: %d were sent, and fetching is %v", empty.passed, empty.Fetching())
	}
	b.catchUp(empty)
	b.world.RunUntil(time.Minute, func() bool { return !empty.Fetching() })
	if got := len(empty.Sites()); empty.Fetching() || got != len(machines) {
		t.Errorf("it has %d sites, and fetching is %v", got, empty.Fetching())
	}
	b.post(s, machines[1], yard, 2)
	if b.world.Run(time.Second); empty.sums() != s.sums() {
		t.Error("a new bulletin was not passed on")
	}
	empty.Restart()
	b.post(s, machines[0], yard, 2)
	b.world.Run(time.Second)
	empty.passed = 0
	empty.link(s)
	if b.world.Run(time.Second); empty.passed > 16 || empty.Sites()[machines[0].Identity.Public()] != yard.Site {
		t.Errorf("after it missed one, %d were sent", empty.passed)
	}
}

func TestOnlyTheCopyWhoseAlarmIsTheLatestClearsIt(t *testing.T) {
	b := newBench(t)
	m, s := b.enrol(1)[0], b.server()
	b.catchUp(s)
	one, two := b.boot(m, s, 1), b.boot(m, s, 1)
	for i, step := range []struct {
		on        *disk
		fact      wire.Fact
		nodeKey   byte
		wantAlarm bool
	}{
		{one, raised, 1, true}, {one, clears, 2, false}, {two, raised, 2, true}, {two, raised, 3, true},
		{one, raised, 3, true}, {two, raised, 4, true}, {two, raised, 5, true}, {one, clears, 6, true}, {two, clears, 7, false},
	} {
		step.on.key[0] = step.nodeKey
		if b.tell(step.on, step.fact); s.CloneAlarm(m.Identity.Public()) != step.wantAlarm {
			t.Errorf("after step %d the alarm is not %v", i, step.wantAlarm)
		}
	}
	b.post(s, m, clears, math.MaxUint64)
	if b.tell(one, raised); !s.CloneAlarm(m.Identity.Public()) {
		t.Error("the last serial has silenced the alarm")
	}
}

func TestAFleetWithNewsTakesTurnsAndOutlastsAnOutage(t *testing.T) {
	const sample, fleetSize = 400, 40000
	b := newBench(t)
	machines, s := b.enrol(sample), b.server()
	b.catchUp(s)
	var disks []*disk
	for _, m := range machines {
		disks = append(disks, b.boot(m, s, fleetSize))
	}
	expect := func(fact wire.Fact, outage time.Duration) {
		t.Helper()
		s.posts = nil
		for _, d := range disks {
			d.fact = fact
			d.Review()
		}
		b.world.Isolate(s.Node)
		b.world.Run(outage)
		b.world.Heal()
		b.world.Run(time.Hour)
		for i := range s.posts[30:] {
			if s.posts[i+30]-s.posts[i] < 3*time.Second { // the whole fleet would send 1,000 a second
				t.Fatalf("after an outage of %v, 30 bulletins came within 3 s", outage)
			}
		}
		for _, m := range machines {
			if s.Sites()[m.Identity.Public()] != fact.Site || len(s.posts) > sample*11/10 {
				t.Fatalf("after an outage of %v and %d bulletins, a site is wrong or too many came", outage, len(s.posts))
			}
		}
	}
	expect(office, 0)
	expect(yard, time.Hour)
}
