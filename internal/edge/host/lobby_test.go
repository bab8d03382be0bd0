package host

import (
	"cmp"
	"container/heap"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/edge/edgetest"
	"meshlock/internal/edge/sockets"
	"meshlock/internal/protocol/node"
)

// A model is a lobby in front of one loop, in a time of its own. A caller that is shed tries again for 10 s.
type model struct {
	lobby  lobby
	random *rand.Rand
	now    time.Duration
	agenda agenda
	// A greeting takes a turn for turnCost, and up to a round trip later its link takes the loop for loopCost.
	turnCost, roundTrip, loopCost time.Duration
	greeters                      [maxGreeters]time.Duration // when each is free
	loopFree                      time.Duration
	callers                       map[*transport]*modelCall
	calls                         []*modelCall
	answered, steps               int
}

type modelCall struct {
	source                           netip.Addr
	claim                            claim
	began, dialled, answered, served time.Duration
}

type step struct {
	at     time.Duration
	number int
	do     func()
}

type agenda []step

func (a agenda) Len() int { return len(a) }
func (a agenda) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(a[i].at, a[j].at), a[i].number-a[j].number) < 0
}
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(s any)   { *a = append(*a, s.(step)) }

func (a *agenda) Pop() (s any) {
	s, *a = (*a)[len(*a)-1], (*a)[:len(*a)-1]
	return s
}

func newModel(seed uint64) *model {
	m := &model{random: rand.New(rand.NewPCG(seed, 0)), callers: map[*transport]*modelCall{}}
	limits := Limits{Links: 1000 << m.random.IntN(7)}
	limits.fillDefaults()
	m.lobby = newLobby(limits)
	m.loopCost, m.roundTrip = m.between(300*time.Microsecond, 2*time.Millisecond), m.between(time.Millisecond, 150*time.Millisecond)
	m.turnCost = m.between(m.loopCost/2, m.loopCost*2/3)
	return m
}

func (m *model) between(least, most time.Duration) time.Duration {
	return least + time.Duration(m.random.Int64N(int64(most-least)))
}

func (m *model) at(at time.Duration, do func()) {
	m.steps++
	heap.Push(&m.agenda, step{at, m.steps, do})
}

// offer adds calls at a multiple of the capacity. They come from one address, or else each from its own.
func (m *model) offer(load float64, from, until time.Duration, source netip.Addr) {
	for at := from; at < until; at += time.Duration(m.random.ExpFloat64() * float64(m.loopCost) / load) {
		c, n := &modelCall{source: source, began: at}, len(m.calls)
		if !source.IsValid() {
			c.source = netip.AddrFrom4([4]byte{10, byte(n >> 16), byte(n >> 8), byte(n)})
		}
		m.calls = append(m.calls, c)
		m.at(at, func() { m.dial(c) })
	}
}

func (m *model) dial(c *modelCall) {
	t := new(transport)
	m.callers[t], c.dialled = c, m.now
	m.lobby.enter(greeting{t, c.source, m.now}, c.claim)
}

func (m *model) run() {
	for len(m.agenda) > 0 {
		s := heap.Pop(&m.agenda).(step)
		m.now = s.at
		s.do()
		for g, answer, found := m.lobby.next(m.now); found; g, answer, found = m.lobby.next(m.now) {
			c := m.callers[g.transport]
			if delete(m.callers, g.transport); answer {
				m.answer(c)
			} else if again := m.now + m.between(time.Second/2, 3*time.Second); again < c.began+10*time.Second {
				c.claim = cmp.Or(c.claim, claimAgain)
				m.at(again, func() { m.dial(c) })
			}
		}
	}
}

func (m *model) answer(c *modelCall) {
	m.answered, c.answered = m.answered+1, m.now
	greeter := &m.greeters[m.answered%maxGreeters]
	*greeter = max(*greeter, m.now) + m.turnCost
	m.at(*greeter, func() { m.lobby.turns++ })
	m.at(*greeter+m.between(m.roundTrip/4, m.roundTrip), func() {
		m.lobby.ahead++
		m.loopFree = max(m.loopFree, m.now) + m.loopCost
		m.at(m.loopFree, func() {
			if m.lobby.ahead--; m.now-c.dialled < 5*time.Second { // or its caller has gone
				c.served = m.now
			}
		})
	})
}

func TestAtThreeTimesItsCapacityANodeServesNineTenthsOfItAndThenRecovers(t *testing.T) {
	const fall, end = 10 * time.Second, 28 * time.Second
	for seed := range uint64(12) {
		m, source := newModel(seed), netip.Addr{}
		if seed%3 == 0 {
			source = netip.MustParseAddr("192.0.2.1") // a NAT
		}
		m.offer(3, 0, fall, source)
		m.offer(0.3, fall, end, source)
		m.run()
		served, inRush := 0, 0
		for _, c := range m.calls {
			if c.served > 0 {
				served++
			}
			if c.served > 0 && c.served < fall {
				inRush++
			}
			if c.began > fall+5*time.Second && (c.served == 0 || c.served-c.began > m.roundTrip+100*time.Millisecond) {
				t.Fatalf("seed %d: a call at %v was served at %v", seed, c.began, c.served)
			}
		}
		if capacity := int(fall / m.loopCost); inRush < capacity*9/10 || m.answered != served {
			t.Errorf("seed %d: it served %d in the rush, and could serve %d; it answered %d in vain", seed, inRush, capacity, m.answered-served)
		}
	}
}

func TestABurstIsAnsweredInOrderAndNoneIsShed(t *testing.T) {
	for seed := range uint64(8) {
		m := newModel(seed)
		m.lobby.room = maxLinks
		m.offer(1.5, 0, 4*time.Second, netip.Addr{})
		m.run()
		for i, c := range m.calls {
			if c.served == 0 || c.dialled != c.began || i > 0 && c.answered < m.calls[i-1].answered {
				t.Fatalf("seed %d: a call at %v was served at %v", seed, c.began, c.served)
			}
		}
	}
}

func TestOneAddressCannotCrowdOthersOutOfTheLobby(t *testing.T) {
	for seed := range uint64(4) {
		m, flooder := newModel(seed), netip.MustParseAddr("192.0.2.1")
		m.offer(10, 0, 4*time.Second, flooder)
		m.offer(0.5, 0, 4*time.Second, netip.Addr{})
		m.run()
		for _, c := range m.calls {
			if c.source != flooder && (c.served == 0 || c.dialled != c.began) {
				t.Fatalf("seed %d: a call at %v was shed", seed, c.began)
			}
		}
	}
}

func TestACallerThatWasShedGetsInThoughNewGreetingsNeverEnd(t *testing.T) {
	for seed := range uint64(12) {
		m, shed := newModel(seed), make([]*modelCall, 1+seed/2*10)
		for at := time.Duration(0); at < 30*time.Second; at += time.Millisecond {
			m.at(at, func() { // too few to be set aside, from one address or from many
				for n := uint64(0); n < 20; n++ {
					if source := netip.AddrFrom4([4]byte{192, 0, 2, byte(n * (seed % 2))}); m.lobby.held(source) < 20 {
						m.dial(&modelCall{source: source, began: -time.Hour})
					}
				}
			})
		}
		for i := range shed {
			c := &modelCall{source: netip.AddrFrom4([4]byte{198, 51, 100, byte(i)}), claim: claimAgain, began: time.Second + time.Duration(i)*300*time.Millisecond}
			shed[i] = c
			m.at(c.began, func() { m.dial(c) })
		}
		m.run()
		for _, c := range shed {
			if c.served == 0 || c.dialled != c.began {
				t.Fatalf("seed %d: a call at %v was shed again", seed, c.began)
			}
		}
	}
}

func TestAServerGetsInAtOnceDuringARush(t *testing.T) {
	for seed := range uint64(6) {
		m := newModel(seed)
		m.offer(3, 0, 12*time.Second, netip.Addr{})
		var servers []*modelCall
		for i := range byte(12) {
			c := &modelCall{source: netip.AddrFrom4([4]byte{192, 0, 2, i}), claim: claimServer, began: time.Duration(1+2*seed) * time.Second}
			servers = append(servers, c)
			m.at(c.began, func() { m.dial(c) })
		}
		m.run()
		for _, c := range servers {
			if c.served == 0 || c.served-c.began > 2*time.Second {
				t.Fatalf("seed %d: a call at %v was served at %v", seed, c.began, c.served)
			}
		}
	}
}

func TestFalseClaimsToBeAServerCrowdNobodyOut(t *testing.T) {
	for seed := range uint64(4) {
		m := newModel(seed)
		m.offer(3, 0, 4*time.Second, netip.Addr{})
		for _, c := range m.calls {
			c.claim = claimServer
		}
		liars := len(m.calls)
		m.offer(0.1, 0, time.Second/4, netip.Addr{})
		m.run()
		for _, honest := range m.calls[liars:] {
			first := 0
			for _, c := range m.calls[:liars] {
				if c.began > honest.began && c.answered > 0 && c.answered < honest.answered {
					first++
				}
			}
			if honest.served == 0 || first > maxJumps+int(honest.answered/jumpEvery) {
				t.Fatalf("seed %d: a call at %v was served at %v, after %d later ones", seed, honest.began, honest.served, first)
			}
		}
	}
}

func (n *testNode) inLobby() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return newLobby(n.config.Limits).room - n.lobby.room
}

func (n *testNode) setPatience(patience time.Duration) {
	n.mu.Lock()
	n.lobby.patience = patience
	n.mu.Unlock()
	n.usher()
}

func TestANodeThatIsBehindAnswersNoGreetingAndShedsThemAsBusy(t *testing.T) {
	const late = 20
	server, client := newServer(t, Limits{}), newClient(t)
	server.do(func() {
		crowd(t, server, maxAhead)
		edgetest.Eventually(t, "they wait for the node", func() bool {
			server.mu.Lock()
			defer server.mu.Unlock()
			return server.lobby.ahead == maxAhead
		})
		sent := server.Stats().SentBytes
		for range late {
			client.dial(server, []byte("shed"))
		}
		edgetest.Eventually(t, "the rest wait in the lobby", func() bool { return server.inLobby() == late })
		server.setPatience(0)
		for range late {
			if cause := edgetest.Next(t, client.closed); !errors.Is(cause, node.ErrBusy) {
				t.Errorf("got %v", cause)
			}
		}
		if stats := server.Stats(); stats.SentBytes-sent != late*uint64(len(busyAlert)) || stats.Refused != late || stats.Links != maxAhead {
			t.Errorf("it sent %d bytes to those that it shed: %+v", stats.SentBytes-sent, stats)
		}
		server.setPatience(edgetest.Patience)
		client.dial(server, []byte("kept"))
		edgetest.Eventually(t, "another waits", func() bool { return server.inLobby() == 1 })
		server.mu.Lock()
		defer server.mu.Unlock()
		if server.lobby.aside.empty() {
			t.Error("a caller that was shed did not say so")
		}
	})
	if got := edgetest.Next(t, server.received); string(got) != "kept" {
		t.Errorf("got %q", got)
	}
}

func TestAStandingLinkDoesNotWaitBehindARushOfNewOnes(t *testing.T) {
	const callers = 100
	server := newServer(t, Limits{})
	standing := rawClient(t, server)
	old := edgetest.Next(t, server.opened).(*link)
	handled, ahead := 0, 0
	rush, links := crowd(t, server, callers), make([]*link, callers)
	for i := range links {
		links[i] = edgetest.Next(t, server.opened).(*link)
	}
	waiting := func(want int) {
		edgetest.Eventually(t, "the frames wait", func() bool {
			server.mu.Lock()
			defer server.mu.Unlock()
			return len(server.intake.bySource) == want
		})
	}
	server.do(func() {
		old.newUntil = 0
		for i, l := range links {
			l.newUntil = server.Uptime() + edgetest.Patience
			write(t, rush[i], frameOf([]byte{1}))
		}
		waiting(callers)
		write(t, standing, frameOf(nil))
		waiting(callers + 1)
		server.onMessage = func(_ node.Link, payload []byte) {
			if len(payload) == 0 {
				ahead = handled
			}
			time.Sleep(turn)
			if handled++; handled == callers+1 {
				server.received <- nil
			}
		}
	})
	if edgetest.Next(t, server.received); ahead > int(slice/turn)+1 {
		t.Errorf("%d callers went first", ahead)
	}
}

func TestAGreetingMustBeOneSmallRecord(t *testing.T) {
	server := newServer(t, Limits{})
	for _, sent := range []string{"\x16\x03\x01\xff\xff", "\x17\x03\x01\x00\x01\x00"} {
		conn := plainClient(t, server, "127.0.0.1")
		write(t, conn, []byte(sent))
		awaitHangUp(t, conn)
	}
}

func TestAGreetingWhoseDiallerHasGoneCostsNoHandshake(t *testing.T) {
	const gone = 20
	server, client := newServer(t, Limits{}), newClient(t)
	server.setPatience(edgetest.Patience)
	server.mu.Lock()
	server.lobby.turns = 0
	server.mu.Unlock()
	for range gone {
		client.dial(server, []byte("gone"))
	}
	edgetest.Eventually(t, "they wait in the lobby", func() bool { return server.inLobby() == gone })
	client.do(func() { client.Fail(errors.New("it gives up")) })
	edgetest.Eventually(t, "their ends arrive", func() bool {
		server.mu.Lock()
		defer server.mu.Unlock()
		for _, room := range []*waitingRoom[greeting]{&server.lobby.waiting, &server.lobby.aside} {
			for _, queue := range room.bySource {
				if slices.ContainsFunc(queue, func(g greeting) bool { return !sockets.HungUp(g.Conn) }) {
					return false
				}
			}
		}
		server.lobby.turns = maxTurns
		return true
	})
	server.usher()
	edgetest.Eventually(t, "their turns end", func() bool {
		server.mu.Lock()
		defer server.mu.Unlock()
		return server.lobby.empty() && server.lobby.turns == maxTurns
	})
	if sent := server.Stats().SentBytes; sent > gone*uint64(len(busyAlert)) {
		t.Errorf("it sent them %d bytes", sent)
	}
}
