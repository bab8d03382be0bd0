package lab

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"

	"meshlock/internal/lab/record"
	"meshlock/internal/lab/scenario"
	"meshlock/internal/lab/worker"
)

// A machine is what the conductor knows of one machine.
type machine struct {
	// Fixed by the plan.
	id       record.MachineID
	depot    int
	worker   int
	address  netip.AddrPort
	behind   scenario.Behind
	reserved bool // will be revoked or cloned
	troubled bool // will crash or be cut off

	// Guarded by the fleet's mutex.
	slot    uint32
	voucher int
	inUse   bool // a member that the load may pick
	crashes int  // in force
	touched bool // has lagged, crashed or been cut off
}

func (m *machine) place() worker.Place {
	return worker.Place{ID: m.id, Depot: m.depot, Address: m.address}
}

// A fleet is every machine of the run, by its ID. The first are those of the
// history, and the rest start later.
type fleet struct {
	machines []*machine
	founders int
	byDepot  [][]*machine
	// Skewed picks rank the founders in an order of their own for each purpose.
	peers, rotators ranking
	unreserved      []int
	calm            []*machine // neither reserved nor troubled

	mu   sync.Mutex
	cuts []int // in force on each depot
}

type ranking struct {
	zipf  scenario.Zipf
	order []int
}

func (r ranking) draw(random *rand.Rand) int { return r.order[r.zipf.Draw(random)] }

func newFleet(s *scenario.Scenario, founders []*machine) *fleet {
	n := len(founders)
	f := &fleet{
		machines: founders, founders: n,
		byDepot: make([][]*machine, s.Fleet.Depots), cuts: make([]int, s.Fleet.Depots),
		peers:      ranking{scenario.NewZipf(n, s.Load.PeerSkew), scenario.Rand(s.Seed, "peer ranks").Perm(n)},
		rotators:   ranking{scenario.NewZipf(n, s.Load.RotationSkew), scenario.Rand(s.Seed, "rotation ranks").Perm(n)},
		unreserved: scenario.Rand(s.Seed, "victims").Perm(n),
	}
	for _, m := range founders {
		f.byDepot[m.depot] = append(f.byDepot[m.depot], m)
	}
	return f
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

// finishPlan notes which machines the plan leaves alone.
func (f *fleet) finishPlan() {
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

// sample picks count different founders.
func (f *fleet) sample(random *rand.Rand, count int) (picked []*machine) {
	for _, id := range random.Perm(f.founders)[:count] {
		picked = append(picked, f.machines[id])
	}
	return picked
}

// partner picks a machine that will be there whenever m is ready to talk.
func (f *fleet) partner(random *rand.Rand, m *machine) *machine {
	for {
		if other := f.calm[random.IntN(len(f.calm))]; other != m {
			return other
		}
	}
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
	f.mu.Lock()
	defer f.mu.Unlock()
	for range draws {
		from, to = f.machines[random.IntN(len(f.machines))], f.machines[f.peers.draw(random)]
		if neighbours := f.byDepot[from.depot]; f.cuts[from.depot] > 0 {
			to = neighbours[random.IntN(len(neighbours))]
		}
		reachable := from.depot == to.depot || f.cuts[to.depot] == 0
		if from != to && reachable && from.running() && to.running() {
			return from, to
		}
	}
	from = f.partner(random, nil)
	return from, f.partner(random, from)
}

// target picks a running member outside the depots that are cut off, or none.
func (f *fleet) target(random *rand.Rand) *machine {
	f.mu.Lock()
	defer f.mu.Unlock()
	for range draws {
		if m := f.machines[random.IntN(f.founders)]; m.running() && f.cuts[m.depot] == 0 {
			return m
		}
	}
	return nil
}

func (m *machine) running() bool { return m.inUse && m.crashes == 0 }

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
	return worker.Peer{ID: m.id, Slot: m.slot}
}

func idsOf(machines []*machine) (ids []record.MachineID) {
	for _, m := range machines {
		ids = append(ids, m.id)
	}
	return ids
}
