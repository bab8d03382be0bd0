package agent_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/meet/greeting"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// These tests are of DL4: overload costs time in proportion, denials go first, and all is normal soon after.

const (
	// A call that takes longer than inTime is late. Its program gives up after givesUp.
	inTime, givesUp = 5 * time.Second, 7 * time.Second
	// What a real machine takes to open a request, to check or make a ring's signature, and to let a peer in.
	openCost, ringCost, peerCost = 100 * time.Microsecond, 20 * time.Microsecond, 400 * time.Microsecond
)

// A crowd is callers behind NAT, three relays and a server, some of which have slow processors.
type crowd struct {
	*wan
	callers, thieves []*site
	server           *site
	slow             []*site
	// talking has the pairs that are in an exchange, or have yet to part after one.
	talking map[[2]*site]bool
	// links counts those that the callers have opened to machines.
	links int
}

// An exchange is one request and its reply. Took is zero until that has come.
type exchange struct{ began, took time.Duration }

func newCrowd(t *testing.T, depots, size int, serverNAT *sim.NAT) *crowd {
	c := &crowd{wan: newWAN(t, 90, 0), talking: map[[2]*site]bool{}}
	c.hubs(3, "centre")
	c.server = c.start("centre", 3, serverNAT)[2]
	c.thieves = c.start("far", 8, nil)
	for i := range depots {
		nat := sim.NewNAT(netip.AddrFrom4([4]byte{192, 0, 2, byte(i + 1)}))
		nat.RandomPorts = i%4 == 0
		c.callers = append(c.callers, c.start(fmt.Sprint("depot-", i), size, nat)...)
	}
	c.keepFresh(20 * time.Second)
	for _, s := range append(slices.Clone(c.callers), c.server) {
		s.gotFrom = map[netip.Addr]time.Duration{}
	}
	callers := nodesOf(c.callers...)
	c.world.Meter = func(from, to *sim.Node, what sim.Traffic, _ int) {
		if what == sim.Handshake && to != c.replica && slices.Contains(callers, from) {
			c.links++
		}
	}
	return c
}

// A oneCore has no second processor on which to open requests.
// They are charged when the relay next reads its clock.
type oneCore struct {
	node.Env
	site    *site
	cost    time.Duration
	charged uint64
	opening bool
}

func (e *oneCore) Apart(work, done func()) {
	e.Env.Apart(work, func() {
		e.opening = true
		done()
		e.Uptime()
		e.opening = false
	})
}

func (e *oneCore) Uptime() time.Duration {
	if e.opening {
		opened := e.site.m.Relaying().Opened
		e.site.m.node.Block(e.cost * time.Duration(opened-e.charged))
		e.charged = opened
	}
	return e.Env.Uptime()
}

// slowDown restarts some machines on processors that are many times slower than a real one.
func (c *crowd) slowDown(times time.Duration, slow ...*site) {
	c.slow = slow
	for _, s := range slow {
		s.m.wrap = func(env node.Env) node.Env { return &oneCore{Env: env, site: s, cost: times * openCost} }
		s.m.node.Restart()
	}
	c.keepFresh(40 * time.Second)
	for _, s := range slow {
		s.m.node.Costs, s.peerCost = sim.RealCosts.Times(times), times*peerCost
	}
	others := c.world.Intercept
	c.world.Intercept = func(from, to *sim.Node, m wire.Message) bool {
		if _, signed := m.(*wire.SignedRing); signed && slices.Contains(nodesOf(slow...), from) {
			from.Block(times * ringCost)
		}
		return others(from, to, m)
	}
}

// exchange sends a packet until the reply comes, and raises the events that a real tunnel would. The two then part.
func (c *crowd) exchange(from, to *site) *exchange {
	const step, silentAfter = 50 * time.Millisecond, 1500 * time.Millisecond
	e, pair := &exchange{began: c.world.Elapsed()}, [2]*site{from, to}
	var next func()
	var liveAt, replied time.Duration
	var sent bool
	next = func() {
		now := c.world.Elapsed()
		if from.gotFrom[to.address] > e.began {
			e.took = now - e.began
		}
		if e.took > 0 || now-e.began >= givesUp {
			c.world.After(4*step, func() {
				from.events.Idle(to.address)
				to.events.Idle(from.address)
				c.world.After(4*step, func() { delete(c.talking, pair) })
			})
			return
		}
		_, live := from.peers[to.address]
		if !live {
			liveAt, sent = now, false
		}
		second := (now-e.began)%time.Second == 0
		if second || live && (!sent || (now-liveAt)%(10*step) == 0) {
			from.sendPacket(to)
			sent = live
		}
		if second && now-liveAt >= silentAfter {
			from.events.Silent(to.address)
		}
		if _, back := to.peers[from.address]; back && to.gotFrom[from.address] > max(e.began, replied) {
			replied = to.gotFrom[from.address]
			to.sendPacket(from)
		}
		c.world.After(step, next)
	}
	c.talking[pair] = true
	next()
	return e
}

// load begins so many exchanges a second between machines that are no peers, and commits a block each second.
func (c *crowd) load(lasting time.Duration, rate int, callee func() *site) (made []*exchange) {
	for i := range rate * int(lasting/time.Second) {
		if i%rate == 0 {
			c.commit()
		}
		from, to := c.anyone(), callee()
		for tries := 0; from.nat == to.nat || c.talking[[2]*site{from, to}] || c.talking[[2]*site{to, from}]; tries++ {
			if from, to = c.anyone(), callee(); tries == 10*len(c.callers) {
				c.Fatal("every caller is still waiting")
			}
		}
		made = append(made, c.exchange(from, to))
		c.world.Run(time.Second / time.Duration(rate))
	}
	return made
}

func (c *crowd) anyone() *site { return c.callers[c.world.Rand().IntN(len(c.callers))] }

func within(limit time.Duration, made []*exchange) (count int) {
	for _, e := range made {
		if e.took > 0 && e.took <= limit {
			count++
		}
	}
	return count
}

// revokeLater has a signer's denial reach the slow machines after a time. It notes how long the last of them took to store that.
func (c *crowd) revokeLater(wait time.Duration, slowest *time.Duration) {
	denial := c.denialOf(0, c.thieves[0].m)
	c.thieves = c.thieves[1:]
	c.world.After(wait, func() {
		began := c.world.Elapsed()
		for _, s := range c.slow {
			env := s.m.node.Env()
			env.Post(func() {
				must(s.m.Deny(denial))
				s.m.Flush(func() { *slowest = max(*slowest, c.world.Elapsed()-began) })
			})
		}
	})
}

// overload wants a load that fits to be served at once, and as much to be served in time while three times that is offered.
func (c *crowd) overload(fits int, callee func() *site) {
	const lasting = 12 * time.Second
	calm := c.load(5*time.Second, fits, callee)
	c.load(2*time.Second, fits/2, callee) // so that the rush passes none of those
	var stored time.Duration
	for i := range 4 {
		c.revokeLater(time.Duration(i+1)*lasting/5, &stored)
	}
	c.links = 0
	rush := c.load(lasting, 3*fits, callee)
	height := c.net.State.Height()
	behind := height - slices.MinFunc(c.slow, func(a, b *site) int { return int(a.m.Stored().Height()) - int(b.m.Stored().Height()) }).m.Stored().Height()
	c.load(5*time.Second, fits/2, callee)
	after := c.load(5*time.Second, fits/2, callee)
	c.world.Run(inTime)

	served := float64(within(inTime, rush[len(rush)/3:])) / (lasting * 2 / 3).Seconds()
	c.Logf("%.1f calls a second were in time, and %d fit; a denial took %v; %d blocks behind; %d links; %d of %d were quick before, and %d of %d after",
		served, fits, stored, behind, c.links, within(time.Second, calm), len(calm), within(time.Second, after), len(after))
	if within(inTime, calm) < len(calm) {
		c.Error("the first load does not fit")
	}
	if served < 0.9*float64(fits) {
		c.Error("the overload cost useful work")
	}
	if stored == 0 || stored > 250*time.Millisecond || behind > 10 {
		c.Error("denials or heads waited for calls")
	}
	if within(inTime, after) < len(after) || within(time.Second, after) < len(after)*19/20 { // the rush's last callers are still trying
		c.Error("it is not normal 5 s later")
	}
	if c.hellos+c.links > 0 {
		c.Error("calls that were only late opened links")
	}
}

func TestAServerAtThreeTimesItsLoadServesWhatFitsAndTakesDenialsFirst(t *testing.T) {
	t.Parallel()
	for name, nat := range map[string]*sim.NAT{"public": nil, "behind NAT": sim.NewNAT(netip.MustParseAddr("192.0.2.200"))} {
		t.Run(name, func(t *testing.T) {
			c := newCrowd(t, 4, 130, nat)
			c.slowDown(60, c.server)
			c.overload(map[bool]int{true: 26, false: 22}[nat == nil], func() *site { return c.server })
		})
	}
}

func TestRelaysAtThreeTimesTheirLoadJoinWhatFitsAndTakeDenialsFirst(t *testing.T) {
	c := newCrowd(t, 4, 20, nil)
	c.slowDown(150, c.relays...)
	c.overload(48, c.anyone)
}

func TestAnOverloadedServerPartsWithSilentPeersAndCallsFewOfThem(t *testing.T) {
	c := newCrowd(t, 2, 100, nil)
	gone, stays := c.callers[:20], c.callers[20]
	c.callers = c.callers[21:]
	c.slowDown(200, c.server)
	for _, s := range append(slices.Clone(gone), stays) {
		c.stream(s, c.server, time.Second)
	}
	for _, s := range gone {
		s.m.node.PowerOff()
	}
	for second := range time.Duration(6) {
		c.world.After((3+second)*time.Second, func() {
			for _, s := range append(slices.Clone(gone), stays) {
				c.server.events.Silent(s.address)
			}
			stays.sendPacket(c.server)
		})
	}
	calls := map[greeting.ID]bool{}
	c.passes = func(from *site, _ netip.AddrPort, datagram []byte) bool {
		if from == c.server && lane.TypeOf(datagram) == lane.Call {
			calls[greeting.IDOf(datagram)] = true
		}
		return true
	}
	c.load(9*time.Second, 20, func() *site { return c.server })
	isPeer := func(s *site) bool { _, is := c.server.peers[s.address]; return is }
	if kept := slices.ContainsFunc(gone, isPeer); kept || !isPeer(stays) || len(calls) == 0 || len(calls) > 4 {
		t.Errorf("it keeps one that has gone: %t, and the one that speaks: %t; it made %d calls", kept, isPeer(stays), len(calls))
	}
}

func TestCallsThatWaitForFrozenRelaysDialThemLessAndLessOften(t *testing.T) {
	t.Parallel()
	w := newWAN(t, 94, 3)
	a, york := w.inner("leeds", "random"), w.hidden("york", 12)
	w.flows(a, york[0], 8*roundTrip, "relayed")
	dials := 0
	w.world.Dialled = func(from *sim.Node, to string) {
		if from == a.m.node && strings.HasSuffix(to, fmt.Sprint(":", relayPort)) {
			dials++
		}
	}
	for _, relay := range w.relays {
		relay.m.node.Pause()
		w.world.After(10*time.Second, relay.m.node.Resume)
	}
	for range 10 {
		for _, callee := range york[1:] {
			a.sendPacket(callee)
		}
		w.world.Run(time.Second)
	}
	if dials > 3 {
		t.Errorf("it dialled relays %d times in 10 s", dials)
	}
	if gap := w.stream(a, york[11], 2*inTime); gap > inTime {
		t.Errorf("afterwards there was no reply for %v", gap)
	}
	w.wantNoContactOnLinks()
}
