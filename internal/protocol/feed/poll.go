package feed

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/monitor"
	"meshlock/internal/protocol/node"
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
	// storePatience is how long a report waits for the disk, so that one is enough.
	storePatience = 250 * time.Millisecond
	// maxRepeats is how often a machine sends the reports of one poll again, after they may have been lost with a link.
	maxRepeats = 3
	// maxKeptReports bounds the memory that this takes, whatever its followers send.
	maxKeptReports = 1024
	// maxReportBacklog is where reports are dropped rather than delay the feed.
	maxReportBacklog = 2 << 20
)

// A census passes polls down the tree, and reports back up.
type census struct {
	*station
	open      []*poll
	identity  trust.PrivateKey
	describe  func() (wire.Report, bool)
	release   wire.Release
	flows     func() []wire.Flow
	freshness *monitor.Freshness

	// doors, if set, returns the links that other depots' doors keep to this machine.
	doors func() []node.Link

	// seen is when the latest polls were opened here, oldest first.
	seen         []time.Duration
	crowdedUntil time.Duration
}

// recent counts the polls that a machine may still hold against its limit.
func (c *census) recent(now time.Duration) int {
	c.seen = slices.DeleteFunc(c.seen, func(at time.Duration) bool { return now-at >= pollMemory })
	return len(c.seen)
}

type poll struct {
	wire.Poll
	// deliver takes the reports one step nearer to whoever asked.
	deliver  func([]wire.Report)
	gathered []wire.Report
	// asker is the link that a machine answers on. Delivered has all that it has sent up, and repeats counts how often it has sent that again.
	asker     *peer
	delivered []wire.Report
	repeats   int
	// standby is the last other link that has brought the poll.
	standby *peer
	// reported is set once this machine has answered, and finished once that was with all that it awaits.
	reported, finished bool
}

// AnswerPolls makes a machine report on itself. Describe gives the mark of what is
// durable, or false if the machine has nothing to report yet.
func (c *census) AnswerPolls(identity trust.PrivateKey, describe func() (wire.Report, bool)) {
	c.identity, c.describe = identity, describe
}

// ReportRelease gives the machine's release to the polls that ask for it.
func (c *census) ReportRelease(release wire.Release) { c.release = release }

// Poll asks the fleet for reports, from a signer or a replica. For some seconds
// deliver gets what comes back, unverified. It returns false, and asks nobody, if
// the fleet has been polled too often of late.
func (c *census) Poll(question wire.Poll, deliver func([]wire.Report)) bool {
	now := c.env.Uptime()
	if n := c.recent(now); n >= pollCeiling || n >= pollBurst && now-c.seen[n-1] < pollGap {
		return false
	}
	c.openPoll(question, deliver, (*peer).InTree)
	return true
}

// PollsCrowded reports whether machines may have dropped a recent poll over their
// limit, so that silence says nothing about them.
func (c *census) PollsCrowded() bool { return c.env.Uptime() < c.crowdedUntil }

// onPoll takes polls only from a source, its twin, a signer or a replica, or from a spare that stands in for those.
func (f *Feed) onPoll(from *peer, m *wire.Poll) {
	c := &f.census
	if from.Follow == 0 && c.twinOf(from) == nil && !c.inAuthority(from) && !c.standsInForSource(from) {
		return
	}
	if open := c.findPoll(m.Nonce); open != nil {
		c.answerAgain(open, from)
		return
	}
	if len(c.open) >= maxPolls {
		return
	}
	f.pacer.Polled(m.Height)
	opened := c.openPoll(*m, c.reportsTo(from, m.Nonce), func(p *peer) bool {
		// A server passes it to its sources too: a replica that the asker cannot reach may still have machines.
		return p != from && (p.Follower != 0 || c.isServer() && p.InTree())
	})
	if !c.isServer() {
		opened.asker = from
	}
}

// standsInForSource reports whether a peer is the far spare of a root that hears no source outside its depot.
// Such a peer cannot use up the room for polls.
func (c *census) standsInForSource(from *peer) bool {
	return from.Spare && from.far && !c.isServer() && len(c.open) < pollCeiling && !slices.ContainsFunc(c.peers, func(p *peer) bool {
		parentsTwin := p.Spare && p.Chosen && !p.far
		return parentsTwin || p.far && p.Marked && p.Link.Silence() < 2*time.Duration(p.Follow)*time.Second
	})
}

func (c *census) reportsTo(asker *peer, nonce [16]byte) func([]wire.Report) {
	return func(reports []wire.Report) {
		if c.attached(asker) {
			sendReports(asker.Link, nonce, reports)
		}
	}
}

// answerAgain moves a poll to a link that repeats it, if the link that brought it has ended, or if a server has called because it got no answer.
func (c *census) answerAgain(open *poll, from *peer) {
	asker, called := open.asker, !from.Chosen && c.inAuthority(from)
	if from != asker {
		open.standby = from
	}
	if asker == nil || open.repeats == maxRepeats || c.attached(asker) && !called {
		return
	}
	open.asker, open.deliver, open.repeats = from, c.reportsTo(from, open.Nonce), open.repeats+1
	open.deliver(open.delivered)
}

func (c *census) attached(p *peer) bool { return p != nil && c.byLink[p.Link] == p }

func (c *census) findPoll(nonce [16]byte) *poll {
	if i := slices.IndexFunc(c.open, func(p *poll) bool { return p.Nonce == nonce }); i >= 0 {
		return c.open[i]
	}
	return nil
}

func (c *census) openPoll(question wire.Poll, deliver func([]wire.Report), asks func(*peer) bool) *poll {
	now := c.env.Uptime()
	if c.seen = append(c.seen, now); c.recent(now) >= maxPolls {
		c.crowdedUntil = now + pollMemory
	}
	opened := &poll{Poll: question, deliver: deliver}
	c.open = append(c.open, opened)
	c.env.After(pollLife, func() {
		c.open = slices.DeleteFunc(c.open, func(p *poll) bool { return p == opened })
	})
	frame := wire.Encode(&question)
	var asked []*peer
	for _, p := range c.peers {
		if asks(p) {
			c.send(p, frame)
			asked = append(asked, p)
		}
	}
	if c.describe == nil {
		return opened
	}
	// A parent that hangs is not given up for some seconds. Its machines then answer its twin.
	// A follower whose link was still being opened is asked then too. So are the roots that keep this machine as a spare,
	// unless it is cut off itself: in an outage of all replicas, any machine's poll would reach the whole fleet that way.
	c.env.After(spareWait, func() {
		for _, p := range c.peers {
			if (p.Lazy || p.kept && !c.freshness.Overdue()) && !p.InTree() || asks(p) && !slices.Contains(asked, p) {
				c.send(p, frame)
			}
		}
		c.askDoors(frame)
	})
	if c.report(opened, c.State().Height() < question.Height); !opened.reported {
		c.env.After(storePatience, func() { c.report(opened, !opened.reported) })
	}
	return opened
}

// report answers once the poll's height and the denials are durable, or regardless of that.
func (c *census) report(to *poll, regardless bool) {
	if to.finished {
		return
	}
	if lastSlot, asks := to.AsksHeld(); asks {
		c.reportHeld(to, lastSlot)
		return
	} else if to.AsksFlows() {
		c.reportFlows(to)
		return
	}
	report, ok := c.describe()
	to.finished = ok && report.Height >= to.Height && report.Denials == c.SyncSummary().Denials
	if to.finished || ok && regardless {
		if to.AsksReleases() {
			report.PutRelease(c.release)
		}
		to.reported, report.Signature = true, c.identity.Sign(report.Statement(c.State().Network, to.Nonce))
		c.collect(to, append([]wire.Report{report}, c.sightBeyond(report, to.Nonce)...))
	}
}

// sightBeyond says how much more a machine knows than it can store, so that restored signers need not dial it.
func (c *census) sightBeyond(stored wire.Report, nonce [16]byte) []wire.Report {
	if stuck := wire.KnowsMore | wire.DiskFailing; stored.Conditions&stuck != stuck {
		return nil
	}
	seen := wire.Report{Slot: stored.Slot, SyncSummary: wire.SyncSummary{Height: c.Sight().Height()}}
	seen.Signature = c.identity.Sign(seen.SightStatement(c.State().Network, nonce))
	return []wire.Report{seen}
}

// Stored tells the feed that more is durable, which a poll may be waiting to hear.
func (c *census) Stored() {
	for _, p := range c.open {
		c.report(p, false)
	}
}

func (c *census) onReports(m *wire.Reports) {
	if p := c.findPoll(m.Nonce); p != nil {
		c.collect(p, m.Reports)
	}
}

func (c *census) collect(p *poll, reports []wire.Report) {
	flush := func() {
		if gathered := p.gathered; len(gathered) > 0 {
			p.gathered = nil
			if !c.attached(p.asker) && c.attached(p.standby) {
				c.answerAgain(p, p.standby)
			}
			p.deliver(gathered)
			if p.asker != nil && len(p.delivered) < maxKeptReports {
				p.delivered = append(p.delivered, gathered...)
			}
		}
	}
	if len(p.gathered) == 0 {
		c.env.After(gather, flush)
	}
	if p.gathered = append(p.gathered, reports...); len(p.gathered) >= wire.MaxReports {
		flush()
	}
}
