// Package poll asks every machine of the fleet for a signed report on itself.
//
// A signer or a replica sends a poll down the tree, and the reports go back the way that the poll came. Each node
// gathers those of its followers into batches. Only the asker verifies them: see package census.
package poll

import (
	"slices"
	"time"

	"meshlock/internal/core/denial"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/neighbour"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wave"
	"meshlock/internal/protocol/wire"
)

const (
	// A node takes at most maxPolls in any pollLife, which bounds the work
	// that a source can ask of it.
	maxPolls = 32
	pollLife = 15 * time.Second
	// Signers and replicas see each other's polls, and together stay under that
	// limit: pollBurst at once, then one in each pollGap, up to pollCeiling. The
	// rest is for polls that cross on the way.
	pollBurst   = 8
	pollGap     = time.Second
	pollCeiling = 24
	// pollMemory allows for a poll reaching a machine late, and so expiring late.
	pollMemory = pollLife + 2*time.Second
	// gather is how long a relay collects reports before it passes them up.
	gather = 20 * time.Millisecond
	// twinAfter is how long a parent has to pass a poll on before its twin does.
	twinAfter = 250 * time.Millisecond
	// storePatience is how long a report waits for the disk, so that one is enough.
	storePatience = 250 * time.Millisecond
	// maxRepeats is how often a machine sends the reports of one poll again, after they may have been lost with a link.
	maxRepeats = 3
	// maxKeptReports bounds the memory that this takes, whatever its followers send.
	maxKeptReports = 1024
	// maxReportBacklog is where reports are dropped rather than delay the feed.
	maxReportBacklog = 2 << 20
	// While its link has shortBacklog, a machine holds reports back, up to maxGathered of each poll.
	shortBacklog, maxGathered = 32 << 10, 16 << 10
	// A batch of batchReports takes a line of 0.2 Mbit/s half a second.
	batchReports = 128
)

// A Census passes polls down the tree, and reports back up.
type Census struct {
	table   *neighbour.Table
	denials *denial.Set

	open     []*poll
	identity trust.PrivateKey
	describe func() (wire.Report, bool)
	refuses  func(trust.Target) bool
	release  wire.Release
	waves    *wave.Pacer
	// mates has the links on which this machine calls others of its depot, by their slots.
	mates map[uint32]node.Link

	// seen is when the latest polls were opened here, oldest first.
	seen         []time.Duration
	crowdedUntil time.Duration
}

// New returns the Census of a node.
func New(table *neighbour.Table, denials *denial.Set) *Census {
	return &Census{table: table, denials: denials}
}

// recent counts the polls that a machine may still hold against its limit.
func (c *Census) recent(now time.Duration) int {
	c.seen = slices.DeleteFunc(c.seen, func(at time.Duration) bool { return now-at >= pollMemory })
	return len(c.seen)
}

type poll struct {
	question
	// deliver takes the reports one step nearer to whoever asked.
	deliver  func([]wire.Report)
	gathered []wire.Report
	// passDue says that a timer will pass the gathered reports on.
	passDue bool
	// asker is the link that a machine answers on. Delivered has all that it has sent up, and repeats counts how often it has sent that again.
	asker     *neighbour.Peer
	delivered []wire.Report
	repeats   int
	// reported is set once this machine has answered, and finished once that was with all that it awaits.
	reported, finished bool
}

// AnswerPolls makes a machine report on itself. Describe gives the mark of what is
// durable, or false if the machine has nothing to report yet.
func (c *Census) AnswerPolls(identity trust.PrivateKey, describe func() (wire.Report, bool)) {
	c.identity, c.describe = identity, describe
}

// ReportRelease gives the machine's release to the polls that ask for it.
func (c *Census) ReportRelease(release wire.Release) { c.release = release }

// Poll asks the fleet for reports, from a signer or a replica. For some seconds
// deliver gets what comes back, unverified. It returns false, and asks nobody, if
// the fleet has been polled too often of late.
func (c *Census) Poll(m wire.Poll, deliver func([]wire.Report)) bool {
	return c.ask(question{Poll: m}, deliver)
}

func (c *Census) ask(q question, deliver func([]wire.Report)) bool {
	now := c.table.Env.Uptime()
	if n := c.recent(now); n >= pollCeiling || n >= pollBurst && now-c.seen[n-1] < pollGap {
		return false
	}
	c.openPoll(q, deliver, (*neighbour.Peer).InTree)
	return true
}

// PollsCrowded reports whether machines may have dropped a recent poll over their
// limit, so that silence says nothing about them.
func (c *Census) PollsCrowded() bool { return c.table.Env.Uptime() < c.crowdedUntil }

// OnPoll takes polls only from a source, its twin, a signer or a replica.
func (c *Census) OnPoll(from *neighbour.Peer, m *wire.Poll) { c.asked(from, question{Poll: *m}) }

func (c *Census) asked(from *neighbour.Peer, q question) {
	if from.Follow == 0 && c.table.TwinOf(from) == nil && !c.table.InAuthority(from) && !c.table.LeadsToRelay(from) {
		c.answerMate(from, q)
		return
	}
	if open := c.findPoll(q.Nonce); open != nil {
		c.answerAgain(open, from)
		return
	}
	if len(c.open) >= maxPolls {
		return
	}
	opened := c.openPoll(q, c.reportsTo(from, q.Nonce), func(p *neighbour.Peer) bool {
		// A server passes it to its sources too: a replica that the asker cannot reach may still have machines.
		return p != from && (p.Follower != 0 || c.table.Server && p.InTree() || c.relaysTo(from, p))
	})
	if !c.table.Server {
		opened.asker = from
		c.hurry(opened, hurryTries+1)
	}
}

func (c *Census) reportsTo(asker *neighbour.Peer, nonce [16]byte) func([]wire.Report) {
	return func(reports []wire.Report) {
		for batch := range slices.Chunk(reports, wire.MaxReports) {
			if asker.Attached() && asker.Link.Backlog() < maxReportBacklog {
				node.Send(asker.Link, &wire.Reports{Nonce: nonce, Reports: batch})
			}
		}
	}
}

// answerAgain moves a poll to a link that repeats it, if the link that brought it has ended, or if a server has called because it got no answer.
func (c *Census) answerAgain(open *poll, from *neighbour.Peer) {
	asker, called := open.asker, !from.Chosen && c.table.InAuthority(from)
	if asker == nil || asker == from || open.repeats == maxRepeats || asker.Attached() && !called {
		return
	}
	open.asker, open.deliver, open.repeats = from, c.reportsTo(from, open.Nonce), open.repeats+1
	open.deliver(open.delivered)
}

func (c *Census) findPoll(nonce [16]byte) *poll {
	if i := slices.IndexFunc(c.open, func(p *poll) bool { return p.Nonce == nonce }); i >= 0 {
		return c.open[i]
	}
	return nil
}

func (c *Census) openPoll(q question, deliver func([]wire.Report), asks func(*neighbour.Peer) bool) *poll {
	now := c.table.Env.Uptime()
	c.seen = append(c.seen, now)
	if c.recent(now) >= maxPolls {
		c.crowdedUntil = now + pollMemory
	}
	opened := &poll{question: q, deliver: deliver}
	c.open = append(c.open, opened)
	c.table.Env.After(pollLife, func() {
		c.open = slices.DeleteFunc(c.open, func(p *poll) bool { return p == opened })
	})
	frames := q.frames()
	var asked []*neighbour.Peer
	for _, p := range c.table.Peers() {
		if asks(p) {
			c.send(p, frames)
			asked = append(asked, p)
		}
	}
	if c.describe == nil {
		return opened
	}
	// A parent that hangs is not given up for some seconds. Its machines then answer its twin.
	// A follower whose link was still being opened is asked then too.
	c.table.Env.After(twinAfter, func() {
		for _, p := range c.table.Peers() {
			if p.Lazy && !p.InTree() || asks(p) && !slices.Contains(asked, p) {
				c.send(p, frames)
			}
		}
	})
	c.report(opened, q.inquiry == nil && c.table.State().Height() < q.Height)
	if !opened.reported {
		c.table.Env.After(storePatience, func() { c.report(opened, !opened.reported) })
	}
	if q.inquiry != nil {
		c.callMates(&q)
	}
	return opened
}

// report answers once the poll's height and the denials are durable, or what an inquiry asks about, or regardless of that.
func (c *Census) report(to *poll, regardless bool) {
	if to.finished {
		return
	}
	if lastSlot, asks := to.AsksHeld(); asks {
		c.reportHeld(to, lastSlot)
		return
	}
	report, ok := c.describe()
	if ok && to.excuses(report.Slot) {
		to.reported, to.finished = true, true
		return
	}
	refuses := ok && c.refusesAll(&to.question)
	to.finished = refuses || ok && report.Height >= to.Height && report.Denials == c.denials.Digest() && to.inquiry == nil
	if to.finished || ok && regardless {
		if refuses {
			report.PutRefuses()
		}
		if to.AsksReleases() {
			report.PutRelease(c.release)
		}
		to.reported, report.Signature = true, c.identity.Sign(report.Statement(c.table.State().Network, to.Nonce))
		c.collect(to, append([]wire.Report{report}, c.sightBeyond(report, to.Nonce)...))
	}
}

// sightBeyond says how much more a machine knows than it can store, so that restored signers need not dial it.
func (c *Census) sightBeyond(stored wire.Report, nonce [16]byte) []wire.Report {
	if stuck := wire.KnowsMore | wire.DiskFailing; stored.Conditions&stuck != stuck {
		return nil
	}
	seen := wire.Report{Slot: stored.Slot, SyncSummary: wire.SyncSummary{Height: c.table.Sight().Height()}}
	seen.Signature = c.identity.Sign(seen.SightStatement(c.table.State().Network, nonce))
	return []wire.Report{seen}
}

// Stored tells the feed that more is durable, which a poll may be waiting to hear.
func (c *Census) Stored() {
	for _, p := range c.open {
		c.report(p, false)
	}
}

// OnReports passes the reports of an open poll on.
func (c *Census) OnReports(m *wire.Reports) {
	if p := c.findPoll(m.Nonce); p != nil {
		c.collect(p, m.Reports)
	}
}

func (c *Census) collect(p *poll, reports []wire.Report) {
	if len(p.gathered) < maxGathered {
		p.gathered = append(p.gathered, reports...)
	}
	c.pass(p, batchReports)
}

// pass sends on the gathered reports, in batches of at least some size. A machine puts no more on its link than that takes.
// So what a thin line cannot carry in the life of a poll is never sent, and holds up none of the depot's requests.
func (c *Census) pass(p *poll, least int) {
	for len(p.gathered) >= least && (p.asker == nil || !p.asker.Attached() || p.asker.Link.Backlog() < shortBacklog) {
		batch := p.gathered[:min(len(p.gathered), batchReports)]
		p.gathered = p.gathered[len(batch):]
		p.deliver(slices.Clip(batch))
		if p.asker != nil && len(p.delivered) < maxKeptReports {
			p.delivered = append(p.delivered, batch...)
		}
	}
	if len(p.gathered) == 0 || p.passDue || c.findPoll(p.Nonce) == nil {
		return
	}
	p.passDue = true
	c.table.Env.After(gather, func() {
		p.passDue = false
		c.pass(p, 1)
	})
}
