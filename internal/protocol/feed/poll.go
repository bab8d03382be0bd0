package feed

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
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
	// maxReportBacklog is where reports are dropped rather than delay the feed.
	maxReportBacklog = 2 << 20
)

// polls is the feed's part in a census of the fleet.
type polls struct {
	open     []*poll
	identity trust.PrivateKey
	describe func() (wire.Report, bool)

	// seen is when the latest polls were opened here, oldest first.
	seen         []time.Duration
	crowdedUntil time.Duration
}

// recent counts the polls that a machine may still hold against its limit.
func (p *polls) recent(now time.Duration) int {
	p.seen = slices.DeleteFunc(p.seen, func(at time.Duration) bool { return now-at >= pollMemory })
	return len(p.seen)
}

type poll struct {
	wire.Poll
	// deliver takes the reports one step nearer to whoever asked.
	deliver  func([]wire.Report)
	gathered []wire.Report
	// reported is set once this machine has answered, and finished once that was with all that it awaits.
	reported, finished bool
}

// AnswerPolls makes a machine report on itself. Describe gives the mark of what is
// durable, or false if the machine has nothing to report yet.
func (f *Feed) AnswerPolls(identity trust.PrivateKey, describe func() (wire.Report, bool)) {
	f.polls.identity, f.polls.describe = identity, describe
}

// Poll asks the fleet for reports, from a signer or a replica. For some seconds
// deliver gets what comes back, unverified. It returns false, and asks nobody, if
// the fleet has been polled too often of late.
func (f *Feed) Poll(question wire.Poll, deliver func([]wire.Report)) bool {
	now := f.env.Uptime()
	if n := f.polls.recent(now); n >= pollCeiling || n >= pollBurst && now-f.polls.seen[n-1] < pollGap {
		return false
	}
	f.openPoll(question, deliver, (*peer).inTree)
	return true
}

// PollsCrowded reports whether machines may have dropped a recent poll over their
// limit, so that silence says nothing about them.
func (f *Feed) PollsCrowded() bool { return f.env.Uptime() < f.polls.crowdedUntil }

// onPoll takes polls only from a source, a signer or a replica.
func (f *Feed) onPoll(from *peer, m *wire.Poll) {
	if from.follow == 0 && !f.inAuthority(from) || len(f.polls.open) >= maxPolls || f.findPoll(m.Nonce) != nil {
		return
	}
	f.openPoll(*m, func(reports []wire.Report) {
		for batch := range slices.Chunk(reports, wire.MaxReports) {
			if f.byLink[from.link] == from && from.link.Backlog() < maxReportBacklog {
				node.Send(from.link, &wire.Reports{Nonce: m.Nonce, Reports: batch})
			}
		}
	}, func(p *peer) bool { return p != from && p.follower != 0 })
}

func (f *Feed) findPoll(nonce [16]byte) *poll {
	if i := slices.IndexFunc(f.polls.open, func(p *poll) bool { return p.Nonce == nonce }); i >= 0 {
		return f.polls.open[i]
	}
	return nil
}

func (f *Feed) openPoll(question wire.Poll, deliver func([]wire.Report), asks func(*peer) bool) {
	now := f.env.Uptime()
	if f.polls.seen = append(f.polls.seen, now); f.polls.recent(now) >= maxPolls {
		f.polls.crowdedUntil = now + pollMemory
	}
	opened := &poll{Poll: question, deliver: deliver}
	f.polls.open = append(f.polls.open, opened)
	f.env.After(pollLife, func() {
		f.polls.open = slices.DeleteFunc(f.polls.open, func(p *poll) bool { return p == opened })
	})
	frame := wire.Encode(&question)
	for _, p := range f.peers {
		if asks(p) {
			f.send(p, frame)
		}
	}
	if f.polls.describe == nil {
		return
	}
	if f.report(opened, f.State().Height() < question.Height); !opened.reported {
		f.env.After(storePatience, func() { f.report(opened, !opened.reported) })
	}
}

// report answers once the poll's height and the notices are durable, or regardless of that.
func (f *Feed) report(to *poll, regardless bool) {
	if to.finished {
		return
	}
	report, ok := f.polls.describe()
	to.finished = ok && report.Height >= to.Height && report.Notices == f.Mark().Notices
	if to.finished || ok && regardless {
		to.reported, report.Signature = true, f.polls.identity.Sign(report.Statement(f.State().Network, to.Nonce))
		f.collect(to, []wire.Report{report})
	}
}

// Stored tells the feed that more is durable, which a poll may be waiting to hear.
func (f *Feed) Stored() {
	for _, p := range f.polls.open {
		f.report(p, false)
	}
}

func (f *Feed) onReports(m *wire.Reports) {
	if p := f.findPoll(m.Nonce); p != nil {
		f.collect(p, m.Reports)
	}
}

func (f *Feed) collect(p *poll, reports []wire.Report) {
	flush := func() {
		if gathered := p.gathered; len(gathered) > 0 {
			p.gathered = nil
			p.deliver(gathered)
		}
	}
	if len(p.gathered) == 0 {
		f.env.After(gather, flush)
	}
	if p.gathered = append(p.gathered, reports...); len(p.gathered) >= wire.MaxReports {
		flush()
	}
}
