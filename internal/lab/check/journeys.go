package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"meshlock/internal/lab/record"
	"meshlock/internal/lab/report"
)

// The phases of a revocation.
const (
	revocationLimit = iota
	signed
	reachedDepot
	reachedMachine
	verified
	tunnelClosed
	onDisk
	sealed
	sealedHeadStored
)

var revocationPhases = []string{
	"The limit: the direct path's delay", "Signed and first sent", "Reached the depot", "Reached the machine", "Verified", "Tunnel closed",
	"On disk (`enforced_ms`)", "Sealed", "Sealed head stored",
}

// The parts of its time.
const (
	distance = iota
	signing
	computing
	sending
	disk
	forProcessor
	forLine
	forLostPacket
	forHosts
	forAnotherWay
)

var revocationParts = []string{
	"The network's delay", "The order, approvals and signing", "Computing: verifying and enforcing", "Sending to other machines", "Disk, with its hand-overs",
	"Waiting for a processor", "Waiting for the depot's line", "Waiting for a lost packet", "Waiting in the real sockets and network",
	"Waiting for a repair, a shout, a replica or the block",
}

// journeys follows each sample of one revocation back to its signer, hop by hop.
type journeys struct {
	*checker
	senders map[senderIn]*machine
	*revocation
	start, signed record.Time
	signerDelay   record.Time
	// hops goes by machine, and firstInDepot by depot.
	hops         map[record.MachineID]*record.Hop
	firstInDepot map[int]record.Time
}

// A senderIn has the depot for an address, since depots behind NAT use the same ones, and anywhere for a key.
type senderIn struct {
	record.Sender
	depot int
}

const anywhere = -1

func (c *checker) accountForRevocations(load *strain) report.Job {
	senders := map[senderIn]*machine{}
	for _, m := range c.members {
		senders[senderIn{record.SenderAt(m.Address), m.Depot}], senders[senderIn{record.SenderWith(m.Identity), anywhere}] = m, m
		slices.SortStableFunc(m.hops, func(a, b record.Hop) int { return cmp.Compare(a.Denial, b.Denial) })
	}
	a := newAccount(revocationPhases, revocationParts)
	for _, u := range c.inOrder() {
		r := c.revocations[u.Identity]
		if !u.isSaved() || !u.Kind.Blocks() || r == nil {
			continue
		}
		j := &journeys{checker: c, senders: senders, revocation: r, start: c.enforcementStart(u, r)}
		if u.Signer != nil {
			j.signerDelay = delayOf(c.run.Delays.Signers, *u.Signer)
		}
		j.findHops()
		c.eachEnforcement(r, j.start, func(m *machine, at record.Time) {
			a.reach(revocationLimit, j.start, j.start+c.pathDelay(u, m))
			load.periodAt(j.start).enforced.add(j.start, at)
			j.account(a, load, m, at)
		})
	}
	return a.summarize()
}

func (j *journeys) findHops() {
	j.signed, j.hops, j.firstInDepot = min(j.firstDenied, j.sealedWhen(j.height)), make(map[record.MachineID]*record.Hop, len(j.members)), map[int]record.Time{}
	for _, m := range j.members {
		for _, denial := range j.denials {
			i, found := slices.BinarySearchFunc(m.hops, denial, func(h record.Hop, denial uint32) int { return cmp.Compare(h.Denial, denial) })
			if !found || m.hops[i].Taken.Add(j.clockSlack()) < j.due || j.hops[m.ID] != nil && j.hops[m.ID].Taken < m.hops[i].Taken {
				continue
			}
			hop := &m.hops[i]
			j.hops[m.ID], j.signed = hop, min(j.signed, hop.Taken-record.Time(hop.Entered))
			j.firstInDepot[m.Depot] = min(cmp.Or(j.firstInDepot[m.Depot], never), hop.Taken-record.Time(hop.Due))
		}
	}
}

// senderOf returns the machine from which m had the denial, or nil for a server or a shout from another depot.
func (j *journeys) senderOf(m *machine) *machine {
	hop, depot := j.hops[m.ID], m.Depot
	if hop.Way == record.Link {
		depot = anywhere
	}
	if sender := j.senders[senderIn{hop.Sender, depot}]; sender != nil && sender != m && j.hops[sender.ID] != nil {
		return sender
	}
	return nil
}

// mostHops ends a path that the clocks' errors, or a restart, have made into a circle.
const mostHops = 16

// path lists the machines that the denial passed, from m backwards. It is empty if the block came first.
func (j *journeys) path(m *machine, closed record.Time) (path []*machine) {
	if hop := j.hops[m.ID]; hop == nil || hop.Taken > closed {
		return nil
	}
	for path = make([]*machine, 0, 4); m != nil && len(path) < mostHops; m = j.senderOf(m) {
		path = append(path, m)
	}
	return path
}

func (j *journeys) account(a *account, load *strain, m *machine, at record.Time) {
	closed, _ := j.closedAndStored(m, j.revocation)
	path := j.path(m, closed)
	reached, checked := closed, closed
	if len(path) > 0 {
		hop := j.hops[m.ID]
		reached, checked = hop.Taken, hop.Taken+record.Time(hop.Verified)
	}
	for phase, when := range [...]record.Time{
		signed: j.signed, reachedDepot: min(cmp.Or(j.firstInDepot[m.Depot], never), reached), reachedMachine: reached, verified: checked,
		tunnelClosed: closed, onDisk: at, sealed: j.sealedWhen(j.height),
	} {
		a.reach(phase, j.start, when)
	}
	if stored := m.stored.reached(j.height); stored <= m.absent.next(j.start) {
		a.reach(sealedHeadStored, j.start, stored)
	}
	b := j.bill(path, closed, at)
	why := cause{part: signing}
	for part := signing; part < len(revocationParts); part++ {
		if b.parts[part] > b.parts[why.part] {
			why.part = part
		}
	}
	if b.parts[why.part] < b.parts[distance]/2 {
		why.part = distance
	}
	why.circumstances = j.circumstances(load, m, path, span{j.start, at})
	a.add(&b, why, j.height, func() string { return j.story(m, path, &b) })
}

func (j *journeys) bill(path []*machine, closed, at record.Time) bill {
	b := bill{start: j.start, cursor: at}
	b.charge(disk, closed)
	afterwards := computing // what the time after a machine had passed the denial on was spent on
	for i, m := range path {
		hop := j.hops[m.ID]
		b.charge(afterwards, hop.Taken+record.Time(hop.PassedOn))
		b.charge(sending, hop.Taken+record.Time(hop.Verified))
		b.charge(computing, hop.Taken)
		var sender *machine
		if i+1 < len(path) {
			sender = path[i+1]
		}
		afterwards = j.billHop(&b, hop, m, sender)
	}
	if len(path) == 0 {
		afterwards = forAnotherWay
	}
	b.charge(afterwards, j.signed)
	b.charge(signing, j.start)
	return b
}

// repairsFrom is the least, in microseconds, by which a machine puts off a link's copy that is only a repair.
const repairsFrom = 250_000

// billHop charges for the way to m, and returns the part for what is left since the sender passed the denial on.
func (j *journeys) billHop(b *bill, hop *record.Hop, m, sender *machine) (rest int) {
	if hop.Entered > 0 {
		b.charge(forProcessor, hop.Taken-record.Time(hop.Due))
		b.chargeLast(forLostPacket, record.Time(hop.Repair))
		b.chargeLast(forLine, record.Time(hop.Line))
		b.charge(distance, hop.Taken-record.Time(hop.Entered))
	} else if sender == nil {
		b.chargeLast(distance, j.siteDelay(m)+j.signerDelay)
	} else if sender.Depot != m.Depot {
		b.chargeLast(distance, j.siteDelay(m))
	}
	// The dialler of a link to an uncapped site has acted out that site's delay too.
	counted := sender != nil && hop.Entered > 0 && hop.Way == record.Link && !sender.Handheld && sender.Depot >= j.run.Scenario.Fleet.Depots
	if sender != nil && sender.Depot != m.Depot && !counted {
		b.chargeLast(distance, j.siteDelay(sender))
	}
	atOnce := sender != nil && hop.Way == record.Link && b.cursor-j.hops[sender.ID].Taken < repairsFrom
	switch {
	case hop.Way == record.ParentDatagram, atOnce && sender.Depot == m.Depot:
		return forProcessor
	case hop.Way == record.SignerDatagram, atOnce, sender != nil && j.isTrafficRelay(sender):
		return forHosts
	}
	return forAnotherWay
}

func (c *checker) siteDelay(m *machine) record.Time { return delayOf(c.run.Delays.Depots, m.Depot) }

func (c *checker) isTrafficRelay(m *machine) bool {
	fleet := c.run.Scenario.Fleet
	return fleet.TrafficRelays > 0 && !m.Handheld && m.Depot >= fleet.Sites()-fleet.TrafficRelays
}

// circumstances names how the denial entered m's depot, and what else stood in its way.
func (j *journeys) circumstances(load *strain, m *machine, path []*machine, during span) (named [2]string) {
	outside := slices.IndexFunc(path, func(other *machine) bool { return other.Depot != m.Depot })
	switch {
	case len(path) == 0:
		named[0] = "the block came first"
	case outside > 0 && j.isTrafficRelay(path[outside]):
		named[0] = "in by a relay"
	case outside > 0:
		named[0] = "in from another depot"
	case j.hops[path[len(path)-1].ID].Way == record.SignerDatagram:
		named[0] = "in by the signer's datagram"
	default:
		named[0] = "in by a server's link, or a shout"
	}
	switch {
	case slices.ContainsFunc(path, func(other *machine) bool { return j.hops[other.ID].Way == record.Shout }):
		named[1] = "shouted"
	case load.lineFull(m, during):
		named[1] = "the depot's line was full"
	default:
		named[1] = cmp.Or(load.ofProcess(during, m), load.ofProcess(during, path...))
	}
	return named
}

var wayNames = map[record.Way]string{
	record.Unknown: "an unknown way", record.SignerDatagram: "the signer's datagram", record.ParentDatagram: "a datagram", record.Shout: "a shout", record.Link: "a link",
}

func (j *journeys) story(m *machine, path []*machine, b *bill) string {
	steps := []string{fmt.Sprintf("signed at %.0f", milliseconds(j.signed-j.start))}
	for _, m := range slices.Backward(path) {
		hop := j.hops[m.ID]
		steps = append(steps, fmt.Sprintf("%s by %s at %.0f", j.nameOf(m), wayNames[hop.Way], milliseconds(hop.Taken-j.start)))
	}
	if len(path) == 0 {
		steps = append(steps, j.nameOf(m)+" by the block")
	}
	longest := slices.Index(b.parts[:], slices.Max(b.parts[:]))
	return fmt.Sprintf("%.0f ms, due at %.1f s: %s. %s: %.0f.",
		milliseconds(b.total()), j.seconds(j.start), strings.Join(steps, ", "), revocationParts[longest], milliseconds(b.parts[longest]))
}

func (c *checker) nameOf(m *machine) string {
	if c.isTrafficRelay(m) {
		return fmt.Sprintf("relay %d", m.ID)
	}
	return fmt.Sprintf("machine %d of depot %d", m.ID, m.Depot)
}
