package ends

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/protocol/bulletin"
	"meshlock/internal/protocol/roll"
	"meshlock/internal/role/signer/view"
)

const (
	// saveEvery is the least time between two writes of the register.
	saveEvery = time.Minute
	// Each signer leaves pollGap for every signer between the polls of its rounds, so that operators still have room for theirs.
	pollGap = 8 * time.Second
)

// rounds holds regular roll calls, and counts the silence between them.
type rounds struct {
	view      *view.View
	register  *register
	caller    *caller
	bulletins *bulletin.Book
	// closed follows the end of each round.
	closed func()

	// policy is the ExpireAfter for which groups was made.
	policy          uint64
	groups          map[group]*series
	saved, nextPoll time.Duration
}

// A group is the machines that are called together: the lasting ones, or the ephemeral ones of one pace.
type group struct {
	pace      time.Duration
	ephemeral bool
}

// spread is the time over which the signers begin their rounds, and wait that for which each awaits answers.
func (g group) spread() time.Duration { return min(g.pace/32, 2*time.Minute) }
func (g group) wait() time.Duration   { return min(g.pace/2, roll.Patience) }

// A series is one group's rounds.
type series struct {
	// period is the last in which a round was due.
	period int64
	open   bool
	// last is the latest round, or an empty one from when the series began.
	last *call
}

func (r *rounds) groupOf(term roster.Term) group {
	return group{roll.Pace(roll.Seconds(cmp.Or(uint64(term.Idle), r.policy))), term.Idle > 0}
}

// depotsOf returns the depots that have machines of a group, with their number. A call seeks the lasting machines only of the whole ones.
func (r *rounds) depotsOf(g group) (whole, ephemeral map[roster.Depot]int) {
	whole, ephemeral = map[roster.Depot]int{}, map[roster.Depot]int{}
	for _, m := range r.register.all {
		if r.groupOf(m.term) == g && (!g.ephemeral || m.wantsWitness) {
			whole[m.depot] = 0
		}
	}
	for _, m := range r.register.all {
		if _, is := whole[m.depot]; is {
			whole[m.depot]++
		} else if r.groupOf(m.term) == g {
			ephemeral[m.depot]++
		}
	}
	return whole, ephemeral
}

// review begins the rounds that are due, and returns the time until the next.
func (r *rounds) review(now time.Time, t turn) time.Duration {
	r.policy = r.view.Head().Settings().ExpireAfter
	before, uptime, next := r.groups, r.view.Env.Uptime(), longestSleep
	r.groups = map[group]*series{r.groupOf(roster.Term{}): nil}
	for _, m := range r.register.all {
		if m.ephemeral() {
			r.groups[r.groupOf(m.term)] = nil
		}
	}
	for _, g := range slices.SortedFunc(maps.Keys(r.groups), group.compare) {
		period, left := t.in(now, g.pace, g.spread())
		s := cmp.Or(before[g], &series{period: period, last: &call{began: uptime}})
		r.groups[g], next = s, min(next, left)
		// A clock that jumps about makes no more rounds than a right one.
		if period != s.period && !s.open && uptime-s.last.began >= g.pace/2 {
			r.begin(g, s)
		}
		s.period = period
	}
	return next
}

func (g group) compare(other group) int {
	if g.ephemeral == other.ephemeral {
		return cmp.Compare(g.pace, other.pace)
	} else if g.ephemeral {
		return -1
	}
	return 1
}

func (r *rounds) begin(g group, s *series) {
	c, sending := r.caller.call(r.depotsOf(g))
	if !g.ephemeral && c.began >= r.nextPoll && r.caller.poll(c) {
		r.nextPoll = c.began + pollGap*time.Duration(len(r.view.Head().Authority().ActiveIDs()))
	}
	s.open = true
	r.view.Env.After(sending+g.wait(), func() {
		// A signer that was held up, or could not read every answer, does not know who was silent.
		if now := r.view.Env.Uptime(); c.missing > 0 || now-c.began > sending+2*g.wait() {
			s.last = &call{began: c.began}
		} else {
			r.count(g, s.last, c)
			s.last = &call{began: c.began, witnesses: c.witnesses, networks: networks{of: c.networks.of}}
		}
		s.open, c.witnesses, c.networks = false, map[place]bool{}, networks{} // answers may still come
		r.closed()
	})
}

// count adds the time between two rounds to the silence of each machine that has given no sign of life.
func (r *rounds) count(g group, earlier, c *call) {
	if !c.answered {
		return
	}
	now, between, anchors := r.view.Env.Uptime(), min(c.began-earlier.began, 2*g.pace), r.anchors()
	for _, m := range r.register.all {
		if r.groupOf(m.term) != g {
			continue
		}
		most, witnessed := max(0, c.began-m.heardAt), r.register.witnessedIn(m, c, anchors)
		m.asked(c, between, witnessed)
		m.wantsWitness = most > 0 && (m.wantsWitness || !witnessed && anchors[m.witnessedFrom(anchors)] > 0)
		if m.dueUntil = never; witnessed && r.register.witnessedIn(m, earlier, anchors) {
			m.silent, m.dueUntil = min(m.silent+between, most), now+g.spread()+2*g.wait()
		}
	}
	if !g.ephemeral {
		r.register.drain(r.view.Head().Settings(), between)
	}
	if !g.ephemeral && now-r.saved >= saveEvery {
		r.saved = now
		r.register.save(r.view.Disk)
	}
}
