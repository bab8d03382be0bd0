package broadcast

import (
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// copies is how many datagrams a signer sends to each depot.
	copies = 2
	// A depot whose machines answer is pinged again after one or two pingEvery. One that lacks
	// answers is tried after a pingTick, and then half as often each time, down to once in 2^maxMisses ticks.
	pingTick, pingEvery, maxMisses = time.Second, 30 * time.Second, 8
	// Each such try pings searchPings further machines, and a tick sends about tickPings in all.
	searchPings, tickPings = 8, 512
	// Sorting the roster into depots takes about 30 ns a slot, so it is done again no sooner than after this much for each.
	listLifePerSlot = 500 * time.Microsecond
)

// depots is a signer's knowledge of which machines can take a denial into each depot. Many machines are
// off at night, so the signer pings for the first two that run. It goes by the roster alone where none answers.
type depots struct {
	env  node.Env
	head func() *trust.State

	list []*depot
	byID map[roster.Depot]*depot
	// The list is made again once the roster's machines differ from listed, but not before keepUntil.
	listed    membership
	keepUntil time.Duration
	// turn is the depot at which the next tick begins.
	turn int
	// owed are the denials that wait to be sent to the doors.
	owed []trust.Denial
}

// A membership changes whenever a machine comes or goes.
type membership struct{ admissions, machines uint64 }

type depot struct {
	slots []uint32
	// answered has the lowest slots that have answered the latest pings, and earlier those of the time before.
	answered, earlier []uint32
	// misses counts the tries since enough machines answered, and searched the machines that those have pinged.
	misses, searched int
	due              time.Duration
}

// SendToDepots makes a signer's Board send the signer's own revocations straight to every depot. It takes the node's probes.
func (b *Board) SendToDepots(head func() *trust.State) {
	b.depots = &depots{env: b.table.Env, head: head}
	b.depots.relist()
	b.table.Env.AcceptProbes(b.depots.onAnswer)
	node.Every(b.table.Env, pingTick, pingTick*5/4, b.depots.tick)
}

// addresses lists where a denial goes: to the relays first, since most depots may hang on them, and last
// to depots that have not answered. All first copies precede the second ones, so that one short outage does not take both.
func (ds *depots) addresses() []netip.AddrPort {
	head := ds.head()
	groups, seen := make([][copies]netip.AddrPort, 0, len(ds.list)), make(map[[copies]netip.AddrPort]bool, len(ds.list))
	add := func(slots [copies]uint32) {
		var group [copies]netip.AddrPort
		for i, slot := range slots {
			group[i] = head.Roster.Location(slot).Address
		}
		if !seen[group] { // depots behind NAT share private ranges
			groups, seen[group] = append(groups, group), true
		}
	}
	for _, relay := range head.Settings().Relays {
		add([copies]uint32{relay.Machine.Slot, relay.Machine.Slot})
	}
	for _, answers := range []bool{true, false} {
		for _, d := range ds.list {
			if answers == (len(d.answered)+len(d.earlier) > 0) {
				add(d.entrances())
			}
		}
	}
	to := make([]netip.AddrPort, 0, copies*len(groups))
	for i := range copies {
		for _, group := range groups {
			if group[i].IsValid() {
				to = append(to, group[i])
			}
		}
	}
	return to
}

// entrances returns the machines that are likeliest to run. A depot of one machine gets both copies there.
func (d *depot) entrances() [copies]uint32 {
	best := make([]uint32, 0, copies)
	for _, slots := range [][]uint32{d.answered, d.earlier, d.slots} {
		for i := 0; i < len(slots) && len(best) < copies; i++ {
			if !slices.Contains(best, slots[i]) {
				best = append(best, slots[i])
			}
		}
	}
	return [copies]uint32{best[0], best[len(best)-1]}
}

// relist sorts the roster into depots, if that is due. It keeps what is known of each.
func (ds *depots) relist() {
	head, now := ds.head(), ds.env.Uptime()
	current := membership{head.Summary.Admissions, uint64(head.Summary.Machines)}
	if current == ds.listed || now < ds.keepUntil {
		return
	}
	ds.listed, ds.keepUntil = current, now+time.Duration(head.Roster.Slots())*listLifePerSlot
	known := ds.byID
	ds.list, ds.byID = nil, make(map[roster.Depot]*depot, len(known))
	for slot, id := range head.Roster.Depots() {
		d := ds.byID[id]
		if d == nil {
			d = new(depot)
			if old := known[id]; old != nil {
				d = old
			}
			d.slots = d.slots[:0]
			ds.list, ds.byID[id] = append(ds.list, d), d
		}
		d.slots = append(d.slots, slot)
	}
}

// tick pings the depots that are due.
func (ds *depots) tick() {
	ds.relist()
	head, now := ds.head(), ds.env.Uptime()
	var to []netip.AddrPort
	seen := map[netip.AddrPort]bool{{}: true}
	for i := 0; i < len(ds.list) && len(to) < tickPings; i++ {
		ds.turn = (ds.turn + 1) % len(ds.list)
		d := ds.list[ds.turn]
		if now < d.due {
			continue
		}
		for _, slot := range d.beginTry(now) {
			if address := head.Roster.Location(slot).Address; !seen[address] {
				to, seen[address] = append(to, address), true
			}
		}
	}
	if len(to) > 0 {
		ds.env.SendProbes(to, codec.Encode(&wire.Probe{Network: [4]byte(head.Network[:]), Slot: roster.MaxSlots}))
	}
}

// beginTry returns the machines to ping, and counts the try as a miss until enough have answered.
func (d *depot) beginTry(now time.Duration) []uint32 {
	entrances := d.entrances()
	slots := slices.Concat(d.slots[:min(copies, len(d.slots))], entrances[:])
	if d.misses > 0 {
		for range searchPings {
			slots = append(slots, d.slots[(copies+d.searched)%len(d.slots)])
			d.searched++
		}
	}
	d.earlier, d.answered = d.answered, nil
	d.due, d.misses = now+pingTick<<d.misses, min(d.misses+1, maxMisses)
	return slots
}

// onAnswer takes a machine's answer to a ping. A forged one can only send a depot's datagrams to a machine of that depot that is off.
func (ds *depots) onAnswer(from netip.AddrPort, datagram []byte) {
	var answer wire.Probe
	head := ds.head()
	if codec.Decode(datagram, &answer) != nil || !answer.Answer || answer.Network != [4]byte(head.Network[:]) || answer.Height == 0 {
		return
	}
	entry := head.Roster.Entry(answer.Slot)
	d := ds.byID[entry.Depot]
	if d == nil || entry.Address != from || entry.Standing.Suspended() || slices.Contains(d.answered, answer.Slot) {
		return
	}
	d.answered = append(d.answered, answer.Slot)
	slices.Sort(d.answered)
	d.answered = d.answered[:min(copies, len(d.answered))]
	if len(d.answered) >= min(copies, len(d.slots)) && d.misses > 0 {
		d.misses, d.searched, d.due = 0, 0, ds.env.Uptime()+node.Jitter(ds.env, pingEvery, 2*pingEvery)
	}
}
