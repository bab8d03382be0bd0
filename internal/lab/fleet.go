package lab

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"

	"meshlock/internal/core/roster"
	"meshlock/internal/lab/netem"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/scenario"
	"meshlock/internal/lab/worker"
)

// A machine is what the conductor knows of one machine.
type machine struct {
	// Fixed by the plan.
	id record.MachineID
	// home is its depot in the roster, and depot is the site where it stands. Only a handheld's differ.
	home, depot int
	worker      int
	// address is the one that it knows as its own. Behind NAT its sockets lie at another, and else at the same.
	address, socket netip.AddrPort
	behind          scenario.Behind
	tag             int            // its one tag, if the fleet has tags
	relaying        netip.AddrPort // where a traffic relay is named
	reserved        bool           // will be revoked or cloned
	troubled        bool           // will crash, freeze or be cut off

	// Guarded by the fleet's mutex.
	host    roster.Host
	voucher int
	inUse   bool // a member that the load may pick
	stops   int  // crashes and freezes in force
	touched bool // has lagged, roamed, crashed, frozen or been cut off
}

func (m *machine) place() worker.Place {
	return worker.Place{ID: m.id, Depot: m.depot, Address: m.address, Socket: m.socket, Relaying: m.relaying, Handheld: m.isHandheld()}
}

func (m *machine) isHandheld() bool { return m.depot != m.home }

// sources are the addresses that replicas may see its streams come from. A NAT's outside address cannot leave its host.
func (m *machine) sources() []netip.Addr {
	switch {
	case m.address == m.socket || !m.socket.Addr().IsLoopback():
		return []netip.Addr{m.socket.Addr()}
	case m.isHandheld():
		return netem.OutsideAddresses(m.depot)
	}
	return []netip.Addr{netem.OutsideAddress(m.depot)}
}

// A fleet is every machine of the run, by its ID. The first are those of the
// history, and the rest start later.
type fleet struct {
	machines []*machine
	founders int
	// The first founders are drawable: events pick among them. The data centre follows, and then the trafficRelays.
	drawable      int
	trafficRelays []*machine
	handhelds     []*machine
	// depots counts the sites that are depots. The lists by depot go on with the other sites.
	depots int
	nats   []scenario.NAT
	// sizes counts the members of each site, switched off or not, and the newcomers that are planned there.
	sizes        []int
	byDepot      [][]*machine // those that stand there: none in a depot that is switched off
	byHome       [][]*machine // the same with each depot's handhelds
	outboundOnly []bool       // by depot
	// Skewed picks rank the founders in an order of their own for each purpose.
	peers, rotators ranking
	unreserved      []int
	calm            []*machine // neither reserved nor troubled
	access          access

	mu   sync.Mutex
	cuts []int // in force on each depot
}

type ranking struct {
	zipf  scenario.Zipf
	order []int
}

func (r ranking) draw(random *rand.Rand) int { return r.order[r.zipf.Draw(random)] }

// newFleet makes founders in these depots. They have no address yet.
func newFleet(s *scenario.Scenario, depots []int) *fleet {
	n, sites := len(depots), s.Fleet.Sites()
	relaysFrom := n - s.Fleet.TrafficRelays
	drawable := relaysFrom - s.Fleet.DataCentre
	f := &fleet{
		founders: n, drawable: drawable, depots: s.Fleet.Depots, nats: s.NATs(), sizes: s.Fleet.SiteSizes(),
		outboundOnly: make([]bool, sites), byDepot: make([][]*machine, sites), byHome: make([][]*machine, sites), cuts: make([]int, sites),
		peers:      ranking{scenario.NewZipf(n, s.Load.PeerSkew), scenario.Rand(s.Seed, "peer ranks").Perm(n)},
		rotators:   ranking{scenario.NewZipf(n, s.Load.RotationSkew), scenario.Rand(s.Seed, "rotation ranks").Perm(n)},
		unreserved: scenario.Rand(s.Seed, "victims").Perm(drawable),
	}
	rank := func(id int) int { // the data centre takes the top ranks
		if id >= drawable && id < relaysFrom {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(f.peers.order, func(a, b int) int { return rank(a) - rank(b) })
	for id, depot := range depots {
		m := &machine{id: record.MachineID(id), home: depot, depot: depot, inUse: true}
		if n := len(f.byHome[depot]); depot < f.depots && s.Fleet.HandheldsAmong(n+1) > s.Fleet.HandheldsAmong(n) {
			m.depot, f.handhelds = f.addCarrier(), append(f.handhelds, m)
		}
		f.machines, f.byHome[depot], f.byDepot[m.depot] = append(f.machines, m), append(f.byHome[depot], m), append(f.byDepot[m.depot], m)
	}
	f.trafficRelays = slices.Clone(f.machines[relaysFrom:])
	for _, depot := range s.OutboundOnlyDepots() {
		f.outboundOnly[depot] = true
	}
	return f
}

// addCarrier adds the site of a handheld.
func (f *fleet) addCarrier() (site int) {
	f.nats, f.outboundOnly = append(f.nats, scenario.RandomNAT), append(f.outboundOnly, false)
	f.byDepot, f.cuts = append(f.byDepot, nil), append(f.cuts, 0)
	return len(f.nats) - 1
}

// homesOfHandhelds lists their depots in the order of their sites.
func (f *fleet) homesOfHandhelds() (homes []int) {
	for _, m := range f.handhelds {
		homes = append(homes, m.home)
	}
	return homes
}

// contacts shares out the two ends of so many exchanges among the founders, as the load would.
func (f *fleet) contacts(exchanges float64) []float64 {
	ends := make([]float64, f.founders)
	for rank, id := range f.peers.order {
		ends[id] = exchanges * (1/float64(f.founders) + f.peers.zipf.Share(rank))
	}
	return ends
}

// drawDepots lists the depots that run, in a random order.
func (f *fleet) drawDepots(random *rand.Rand) []int {
	return slices.DeleteFunc(random.Perm(f.depots), func(depot int) bool { return len(f.byHome[depot]) == 0 })
}

// canDial reports whether no firewall keeps one machine from another. A NAT does not count: the product has to get through it.
func (f *fleet) canDial(from, to *machine) bool {
	return from.depot == to.depot || !f.outboundOnly[to.depot]
}

// reserve sets a founder aside to be revoked or cloned. It returns nil rather
// than leave fewer than two.
func (f *fleet) reserve() *machine {
	if len(f.unreserved) <= 2 {
		return nil
	}
	m := f.machines[f.unreserved[0]]
	m.reserved, f.unreserved = true, f.unreserved[1:]
	return m
}

// finishPlan notes which machines the plan leaves alone. None can be reserved afterwards.
func (f *fleet) finishPlan() {
	for id := f.drawable; id < f.founders; id++ {
		f.unreserved = append(f.unreserved, id)
	}
	for _, id := range f.unreserved {
		if m := f.machines[id]; !m.troubled {
			f.calm = append(f.calm, m)
		}
	}
	if len(f.calm) < 2 {
		for _, id := range f.unreserved {
			f.calm = append(f.calm, f.machines[id])
		}
	}
}

// pick draws the machines that an event strikes.
func (f *fleet) pick(o occasion) []*machine {
	if o.Who == scenario.WhoTrafficRelays {
		return sampleOf(o.random, f.trafficRelays, o.Count)
	}
	return f.sample(o.random, o.Count)
}

// sample picks count different drawable founders.
func (f *fleet) sample(random *rand.Rand, count int) (picked []*machine) {
	for _, id := range random.Perm(f.drawable)[:count] {
		picked = append(picked, f.machines[id])
	}
	return picked
}

// partner picks a machine that will be there whenever m is ready to talk, and that m
// can dial. Failing that it picks any that m can dial, and failing that any other.
func (f *fleet) partner(random *rand.Rand, m *machine) *machine {
	suits := func(other *machine) bool { return other != m && f.canDial(m, other) && f.access.mayCall(m, other) }
	for range draws {
		if other := f.calm[random.IntN(len(f.calm))]; suits(other) {
			return other
		}
	}
	if i := slices.IndexFunc(f.calm, suits); i >= 0 {
		return f.calm[i]
	}
	if i := slices.IndexFunc(f.unreserved, func(id int) bool { return suits(f.machines[id]) }); i >= 0 {
		return f.machines[f.unreserved[i]]
	}
	return f.calm[slices.IndexFunc(f.calm, func(other *machine) bool { return other != m })]
}

// draws is how often a pick is repeated before the fleet counts as having nobody to offer.
const draws = 1000

// rotator picks the next machine to rotate: one that will stay a member.
func (f *fleet) rotator(random *rand.Rand) *machine {
	for range draws {
		if m := f.machines[f.rotators.draw(random)]; !m.reserved {
			return m
		}
	}
	return f.machines[f.unreserved[0]]
}

// pair picks two running members that can reach each other, if it can. Anyone
// may start an exchange, and the skew decides with whom. A machine in a depot
// that is cut off talks to a neighbour.
func (f *fleet) pair(random *rand.Rand) (from, to *machine) {
	if from, to = f.pairWhere(random, f.access.mayCall); from == nil {
		from = f.calm[random.IntN(len(f.calm))]
		to = f.partner(random, from)
	}
	return from, to
}

// pairWhere is pair among those that suit. It may find none.
func (f *fleet) pairWhere(random *rand.Rand, suits func(from, to *machine) bool) (from, to *machine) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for range draws {
		from, to = f.machines[random.IntN(len(f.machines))], f.machines[f.peers.draw(random)]
		if neighbours := f.byDepot[from.depot]; f.cuts[from.depot] > 0 {
			to = neighbours[random.IntN(len(neighbours))]
		}
		reachable := from.depot == to.depot || f.cuts[to.depot] == 0 && f.canDial(from, to)
		if from != to && reachable && from.running() && to.running() && suits(from, to) {
			return from, to
		}
	}
	return nil, nil
}

// target picks a running member that an intruder can dial, outside the depots that are cut off, or none.
func (f *fleet) target(random *rand.Rand, intruder *machine) *machine {
	f.mu.Lock()
	defer f.mu.Unlock()
	for range draws {
		if m := f.machines[random.IntN(f.founders)]; m.running() && f.cuts[m.depot] == 0 && f.canDial(intruder, m) {
			return m
		}
	}
	return nil
}

func (m *machine) running() bool { return m.inUse && m.stops == 0 }

// update changes machines under the fleet's mutex.
func (f *fleet) update(change func(*machine), machines ...*machine) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, m := range machines {
		change(m)
	}
}

// cut counts a cut in, or out if by is -1.
func (f *fleet) cut(depots []int, by int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, depot := range depots {
		f.cuts[depot] += by
	}
	for _, m := range f.machines {
		m.touched = m.touched || f.cuts[m.depot] > 0
	}
}

// members returns the machines in use for which keep is true.
func (f *fleet) members(keep func(*machine) bool) []*machine {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(f.machines), func(m *machine) bool { return !m.inUse || !keep(m) })
}

// peer tells a worker how to address m.
func (f *fleet) peer(m *machine) worker.Peer {
	f.mu.Lock()
	defer f.mu.Unlock()
	return worker.Peer{ID: m.id, Host: m.host}
}

func idsOf(machines []*machine) (ids []record.MachineID) {
	for _, m := range machines {
		ids = append(ids, m.id)
	}
	return ids
}
