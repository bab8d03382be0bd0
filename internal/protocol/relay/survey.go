package relay

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
)

// A survey follows a start, a wake or a mobile machine's rest, when the machine cannot tell whether
// what it holds is old. A source has answered once the machine has all that it claims.
type survey struct {
	answered []*tie
	retry    func()
	// doubted are the links that a mobile machine kept through its rest. If one still works, it has missed nothing.
	doubted []*tie
	// echoing are those of them that owe an echo after a stall, and echoed those that have sent it.
	echoing, echoed []*tie
	// onlyStall says that the machine was sure before that, so one echo will do. Stalls counts those since it was last sure.
	onlyStall, crowded bool
	stalls             int
	// sole is the only node that answered the surveys before this one, which began at soleSince. It cannot vouch for itself, so its limit runs from then.
	sole      trust.PublicKey
	soleSince time.Duration
	// begun is set once it has reached anything, which starts its time.
	begun, resting bool
	since, until   time.Duration
}

// Survey starts to count answers. It calls retry whenever Surveyed may have changed.
func (r *Relay) Survey(retry func()) {
	r.survey = &survey{retry: retry, since: r.env.Uptime()}
	r.feed.SetUnsure(true)
	r.replace(func(*tie) bool { return true }) // what arrives on those may be as old as the machine's own view
}

// replace dials anew in place of some links, for a survey.
func (r *Relay) replace(doubted func(*tie) bool) {
	if r.count(func(t *tie) bool { return t.answered && doubted(t) }) > 0 {
		r.startAfresh(doubted)
	}
	if r.head {
		r.search.guess(Waiting, 0) // it may have no spare
	}
}

// maxStalls is how many stalls in a row begin a survey again. A host that stalls all the time must still let peers in.
const maxStalls = 3

// A Stall is a gap in a machine's running.
type Stall struct {
	// Strain is how late the machine's timers have otherwise been.
	Strain time.Duration
	// Crowded says that callers were queueing for its processor just before. Those are not held, since each would turn to a link, which costs far more.
	Crowded bool
	// Long says that the machine needs as many answers as after a start.
	Long bool
}

// Recheck is Survey after a stall, which may have been a sleep or only a busy host. The links stay, and each is asked for an echo.
// That comes behind whatever news was sent meanwhile. If the host dropped any of it, the echo waits for TCP to try again, and the link is replaced.
func (r *Relay) Recheck(stall Stall, retry func()) {
	last, s := r.survey, &survey{retry: retry, since: r.env.Uptime(), doubted: slices.Clone(r.ties), onlyStall: !stall.Long, crowded: stall.Crowded}
	if last != nil && !stall.Long {
		s.onlyStall = last.onlyStall || last.begun && s.since >= last.until
		if len(last.answered) == 0 {
			s.stalls = last.stalls + 1
		} else if len(last.answered) == 1 {
			if s.sole, s.soleSince = last.answered[0].link.Peer(), last.since; s.sole == last.sole {
				s.soleSince = last.soleSince
			}
		}
	}
	if r.stopped || s.stalls >= maxStalls {
		return
	}
	r.survey = s
	r.feed.SetUnsure(true)
	var trip time.Duration
	for _, t := range r.ties {
		// An echo from before a long gap may be lying in the socket.
		owed := stall.Long && last != nil && slices.Contains(last.echoing, t) && !slices.Contains(last.echoed, t)
		if t.inFeed() && !owed && r.feed.Echo(t.link) {
			s.echoing, trip = append(s.echoing, t), max(trip, t.link.RoundTrip())
		}
	}
	wait := moment + 2*trip + lateFactor*stall.Strain
	if stall.Long && len(s.echoing) == 0 {
		wait = 0
	}
	r.env.After(wait, func() {
		if r.survey == s && !r.stopped && (len(s.answered) == 0 || stall.Long) {
			r.replace(func(t *tie) bool {
				return slices.Contains(s.doubted, t) && !slices.Contains(s.echoed, t) && (t.link.Silence() >= wait/2 || stall.Long && !slices.Contains(s.echoing, t))
			})
		}
	})
}

func (r *Relay) echoed(from *tie) {
	if s := r.survey; s != nil && slices.Contains(s.echoing, from) {
		s.echoed = append(s.echoed, from)
	}
}

// SurveyUnderWay reports whether a survey will soon end by itself: the machine has reached some node, or its first dials may yet do so.
func (r *Relay) SurveyUnderWay() bool {
	s := r.survey
	return s != nil && (s.begun || r.env.Uptime()-s.since < hedge)
}

// Moved says that the host has lost the address from which it dialled. Those links are dead, and nobody will say so.
func (r *Relay) Moved() { r.startAfresh(func(*tie) bool { return true }) }

// Stranded reports whether the host has lost the own address of any link, whether or not the machine was known by that.
func (r *Relay) Stranded() bool {
	for _, t := range r.ties {
		t.noteSource() // a link may open before its address is known
	}
	return slices.ContainsFunc(r.ties, (*tie).stranded)
}

// CloseStranded replaces those links.
func (r *Relay) CloseStranded() {
	if r.Stranded() {
		r.startAfresh((*tie).stranded)
	}
}

// startAfresh closes some links, and forgets which dials have failed.
func (r *Relay) startAfresh(closes func(*tie) bool) {
	for _, t := range slices.Clone(r.ties) {
		if closes(t) {
			t.close()
		}
	}
	clear(r.failures)
	r.searchBegan, r.roundAt = r.env.Uptime(), 0
	r.mobility.servedAt = r.env.Uptime()
	r.repair()
}

// Answered says that a node has answered something that the machine sent at an uptime. What merely arrives
// does not show that the machine can ask anyone: it may have no way out, or the datagram may have lain in its socket.
func (r *Relay) Answered(sentAt time.Duration) {
	if r.survey != nil && sentAt >= r.survey.since {
		r.timeSurvey(r.survey)
	}
}

// startSurvey follows a message on any link. What a doubted link brings at first, before its echo, may have lain in its socket.
func (r *Relay) startSurvey() {
	s := r.survey
	fresh := func(t *tie) bool { return t.opened && !slices.Contains(s.doubted, t) }
	if s != nil && !s.begun && (len(s.echoed) > 0 || r.env.Uptime()-s.since >= hedge || slices.ContainsFunc(r.ties, fresh)) {
		r.timeSurvey(s)
	}
}

// timeSurvey follows reaching any node. Until then the machine may have had no network, and so has asked nobody.
func (r *Relay) timeSurvey(s *survey) {
	if s.begun {
		return
	}
	s.begun, s.until = true, r.env.Uptime()+surveyLimit
	if now := r.env.Uptime(); now-s.since > hedge {
		r.search.budget = newBudget() // what it spent went nowhere
		r.env.Post(func() { r.startAfresh(func(t *tie) bool { return t.untouched() && t.since < now }) })
	}
	r.env.After(surveyLimit, func() { r.endSurvey(s) })
}

func (r *Relay) endSurvey(s *survey) {
	if r.survey == s {
		r.survey = nil
		r.feed.SetUnsure(false)
		s.retry()
	}
}

// Surveyed reports whether traffic with a peer need wait no longer. If it must, more machines are asked.
func (r *Relay) Surveyed(peer trust.PublicKey) bool {
	s := r.survey
	if s == nil || s.onlyStall && s.crowded || s.begun && r.env.Uptime() >= s.until { // the timer that ends it may wait behind blocks
		return true
	}
	r.collect()
	if s.sole == peer && peer != (trust.PublicKey{}) && r.env.Uptime() >= s.soleSince+surveyLimit {
		return true
	}
	if r.enough(s.answered, peer) || s.onlyStall && slices.ContainsFunc(s.answered, func(t *tie) bool { return slices.Contains(s.echoed, t) && t.link.Peer() != peer }) {
		return true
	}
	if s.resting {
		return false
	}
	r.HurrySurvey()
	// Links that are up will answer once the machine has caught up with them, and more links would only slow that.
	up := slices.DeleteFunc(slices.Clone(r.ties), func(t *tie) bool { return !t.live() || t.use == quiet })
	wait := s.since + moment - r.env.Uptime() // for its parents to take their links
	if r.Presence() == Settled {              // any other's timers are late after each sleep, and the slack would outlast the survey
		wait += r.slack
	}
	if wait <= 0 {
		wait = moment
		r.mobility.hurry(s)
		if !r.enough(up, peer) {
			r.search.begin(answers).waits = func() bool { return r.survey == s && !r.enough(s.answered, peer) }
		}
	}
	s.resting = true
	r.env.After(wait, func() {
		s.resting = false
		s.retry()
	})
	return false
}

// HurrySurvey is for traffic that will wait for a survey. It dials the spare, which gives the second answer. The repair loop
// would do that only after the parent has answered, and on a machine that is short of processor time much later still.
func (r *Relay) HurrySurvey() {
	if r.survey == nil || r.stopped || r.Presence() != Settled || r.count(func(t *tie) bool { return t.near }) != 1 {
		return
	}
	for _, c := range r.chart.parents {
		if _, failed := r.failures[c.address]; !failed && r.find(c.address) == nil {
			r.dial(c).put(spare, true)
			return
		}
	}
}

// enough wants two answers besides the peer's own, of which one is from neither a replica nor a parent.
// A network of a few machines has no such two, and is done when a replica and all of them have answered.
func (r *Relay) enough(answered []*tie, peer trust.PublicKey) bool {
	others, independent, machines := 0, false, 0
	for _, t := range answered {
		if t.link.Peer() != peer {
			others, independent = others+1, independent || !t.replica() && t.use != followed
		}
		if !t.replica() {
			machines++
		}
	}
	return others >= 2 && independent || r.mobility.surveyed(answered, others) || machines < len(answered) && machines+1 >= int(r.feed.State().Summary.Machines)
}

// answers reports whether a link counts. After an echo the machine is as if it had never stalled, even if it is catching up.
func (r *Relay) answers(s *survey, t *tie) bool {
	if slices.Contains(s.echoed, t) {
		return r.feed.Sure(t.link) && (s.onlyStall || r.feed.Level(t.link))
	}
	return r.feed.Sure(t.link) && r.feed.Level(t.link) && !slices.Contains(s.doubted, t)
}

// collect notes the new answers, one for each key, once any urgent blocks that came before them have been replayed.
// A machine that is short of processor time stalls again while it waits for the routine ones, and would never be sure.
func (r *Relay) collect() (news bool) {
	s, returned := r.survey, false
	isNew := func(t *tie) bool {
		return r.survey == s && r.answers(s, t) && !slices.ContainsFunc(s.answered, func(other *tie) bool { return other.link.Peer() == t.link.Peer() })
	}
	if s == nil || !slices.ContainsFunc(r.ties, isNew) {
		return false
	}
	r.feed.AfterUrgentBlocks(func() {
		for _, t := range r.ties {
			if isNew(t) {
				s.answered, news = append(s.answered, t), true
				r.feed.SetUnsure(false)
			}
		}
		if news && returned {
			s.retry()
		}
	})
	returned = true
	return news
}
