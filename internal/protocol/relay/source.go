package relay

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// How often a source is asked for a sign of life, in seconds. It is replaced
// after two are missed. A machine's beat is slow to save traffic; gossip finds
// a silent source sooner whenever there is something to miss.
const (
	rootBeat    = 1
	directBeat  = 4
	machineBeat = 4
)

const (
	// attemptTimeout is how long one candidate gets before the next is tried too.
	// For a machine without a roster it grows, up to crowdedTimeout.
	attemptTimeout = time.Second
	crowdedTimeout = 8 * time.Second
	// After a whole plan has failed, the pause doubles from minPause up to
	// rootPause for roots and maxPause for the far more numerous rest.
	minPause  = 100 * time.Millisecond
	rootPause = 400 * time.Millisecond
	maxPause  = 3 * time.Second
	// For as long as replicas take to restart, roots pause only for eagerPause: their depots wait for them.
	eagerPause, eagerFor = 150 * time.Millisecond, time.Minute
	// reviewEvery is how often a machine on a replica checks that it belongs there.
	reviewEvery = 30 * time.Second
)

// A candidate is a possible source.
type candidate struct {
	address string
	key     trust.PublicKey
	beat    uint8
	replica bool
	// fromRoster marks a machine that was chosen by its slot.
	fromRoster bool
	slot       uint32
	// askSources first asks the replica for machines to follow instead.
	// byProbe does that by datagram, and knock only finds out whether it is running.
	askSources, byProbe, knock bool
	// makeshift marks a replica that is followed only for want of a parent.
	makeshift bool
}

func (c candidate) patience() time.Duration {
	return time.Duration(c.beat)*2*time.Second + time.Second/2
}

// An attempt is a link to a candidate.
type attempt struct {
	candidate
	source *source
	link   node.Link
}

// A source keeps one followed link alive. It works through a plan of
// candidates, and drops the old link only once a new one has answered.
type source struct {
	relay *Relay
	plan  func() []candidate

	current *attempt
	// probed and knocked are the latest attempts of their kinds, which have no link.
	probed, knocked *attempt
	// redirects counts the replicas' answers. The first dial after one may wait for staggeredUntil.
	redirects      int
	staggeredUntil time.Duration

	attempts  []*attempt
	remaining []candidate
	searching bool
	// silent is set while the current source is to be replaced by any other.
	silent bool
	// soughtAt is when the machine was left without a source, and slowness how long the replicas
	// then took to name its parents. settledAt is when the current source first answered.
	slowness, soughtAt, settledAt time.Duration

	pause   time.Duration
	timer   node.Timer
	stopped bool
}

func (s *source) after(d time.Duration, f func()) {
	if s.timer != nil {
		s.timer.Stop()
	}
	s.timer = s.relay.env.After(d, f)
}

// search starts on the plan. With a working source it tries only better ones.
func (s *source) search() {
	if s.searching || s.stopped {
		return
	}
	if s.remaining = s.plan(); s.pause == 0 {
		s.soughtAt = s.relay.env.Uptime()
	}
	if s.current != nil {
		silence, _, _ := s.relay.feed.Activity(s.current.link)
		s.silent = silence >= s.current.patience()
		at := slices.IndexFunc(s.remaining, func(c candidate) bool { return c.address == s.current.address })
		switch {
		case at < 0:
		case s.silent:
			s.remaining = slices.Delete(s.remaining, at, at+1)
		default:
			s.current.makeshift = s.remaining[at].makeshift
			s.remaining = slices.DeleteFunc(s.remaining[:at], func(c candidate) bool { return c.makeshift })
		}
	}
	s.searching = len(s.remaining) > 0
	if s.searching {
		s.tryNext()
	} else if s.current != nil {
		s.watch()
	}
}

func (s *source) tryNext() {
	if len(s.remaining) == 0 {
		s.exhausted()
		return
	}
	a := &attempt{candidate: s.remaining[0], source: s}
	s.remaining = s.remaining[1:]
	switch {
	case a.byProbe:
		s.probe(a)
	case a.knock:
		s.knock(a)
	case !slices.ContainsFunc(s.attempts, func(other *attempt) bool { return other.address == a.address }):
		s.dial(a)
	}
	hedge := s.hedge()
	if a.byProbe {
		hedge = probeTimeout
	}
	s.after(node.Jitter(s.relay.env, hedge, 2*hedge), s.tryNext)
}

func (s *source) dial(a *attempt) {
	r := s.relay
	a.link = r.env.Dial(a.address, a.key, a)
	s.attempts = append(s.attempts, a)
	if a.askSources {
		node.Send(a.link, &wire.AskSources{Slot: r.config.Slot, Depot: r.depot})
	} else {
		r.feed.Follow(a.link, a.beat)
	}
}

// hedge is the time until another candidate is tried. A whole fleet may start
// empty at once. Then answers are slow because everyone is asking, and each
// further link makes them slower.
func (s *source) hedge() time.Duration {
	if s.relay.feed.State().Height() > 0 {
		return attemptTimeout
	}
	return min(max(attemptTimeout, s.slowness)*time.Duration(max(1, len(s.attempts))), crowdedTimeout)
}

// promising reports whether a first roster may be on its way from the source.
func (s *source) promising() bool {
	if s.current == nil {
		return len(s.attempts) > 0 || s.staggered()
	}
	_, _, busy := s.relay.feed.Activity(s.current.link)
	return busy || s.relay.env.Uptime()-s.settledAt < max(emptyVisitAfter, 3*s.slowness)
}

// exhausted pauses before the plan is tried again. Slow attempts go on
// meanwhile, since starting again would only add to an overloaded source's work.
func (s *source) exhausted() {
	s.searching = false
	limit := maxPause
	if s.current != nil && !s.silent {
		limit = reviewEvery
	} else if s == s.relay.main && s.relay.place.Root() && s.relay.placedAt > 0 && !s.relay.config.Direct {
		if limit = rootPause; s.relay.env.Uptime()-s.soughtAt < eagerFor {
			limit = eagerPause
		}
	}
	s.pause = min(max(minPause, 2*s.pause), limit)
	for _, a := range slices.Clone(s.attempts) {
		if silence, _, _ := s.relay.feed.Activity(a.link); silence > reviewEvery {
			s.drop(a)
		}
	}
	if limit == reviewEvery {
		s.watch()
	} else {
		s.after(node.Jitter(s.relay.env, s.pause, 2*s.pause), s.search)
	}
}

// settle makes the first attempt that answers the source.
func (s *source) settle(a *attempt) {
	s.attempts = slices.DeleteFunc(s.attempts, func(other *attempt) bool { return other == a })
	s.dropAll()
	s.settledAt = s.relay.env.Uptime()
	s.current, s.searching, s.silent, s.remaining, s.pause = a, false, false, nil, reviewEvery
	if a.makeshift {
		s.pause = time.Second
	}
	s.watch()
	if s.relay.feed.State().Height() > 0 {
		s.relay.env.Post(s.relay.advanced) // the first roster may have come from a follower meanwhile
	}
}

// watch replaces a source that goes silent, and reviews a place on a replica.
func (s *source) watch() {
	r := s.relay
	pause := max(s.pause, time.Second)
	review := r.env.Uptime() + node.Jitter(r.env, pause, 2*pause)
	limit := s.current.patience()
	var check func()
	check = func() {
		silence, _, _ := r.feed.Activity(s.current.link)
		if silence >= limit {
			s.pause = 0
		}
		if silence >= limit || s.current.replica && !r.config.Direct && r.env.Uptime() >= review {
			s.search()
			return
		}
		wait := limit - silence
		if s.current.makeshift {
			wait = min(wait, max(review-r.env.Uptime(), minPause))
		}
		s.after(wait, check)
	}
	s.after(time.Second, check)
}

func (s *source) drop(a *attempt) {
	s.relay.feed.Detach(a.link)
	a.link.Close()
	s.attempts = slices.DeleteFunc(s.attempts, func(other *attempt) bool { return other == a })
	if s.current == a {
		s.current = nil
	}
}

func (s *source) dropAll() {
	for len(s.attempts) > 0 {
		s.drop(s.attempts[0])
	}
	if s.current != nil {
		s.drop(s.current)
	}
}

func (s *source) stop() {
	s.stopped = true
	s.dropAll()
	if s.timer != nil {
		s.timer.Stop()
	}
}

// Opened implements node.Handler.
func (*attempt) Opened(node.Link) {}

// Received implements node.Handler.
func (a *attempt) Received(link node.Link, message wire.Message) {
	s, r := a.source, a.source.relay
	if sources, ok := message.(*wire.Sources); ok && a.askSources {
		a.redirect(sources)
		return
	}
	if s.current != a {
		if a.askSources {
			return
		}
		s.settle(a)
	}
	if !r.feed.Handle(link, message) && r.config.Handler != nil {
		r.config.Handler(link, message)
	}
	r.heard()
}

// Closed implements node.Handler.
func (a *attempt) Closed(node.Link, error) {
	s := a.source
	wasCurrent := s.current == a
	s.drop(a)
	switch {
	case wasCurrent:
		s.searching, s.silent, s.pause = false, false, 0
		s.after(node.Jitter(s.relay.env, minPause/10, minPause/5), s.search)
	case s.searching:
		s.tryNext()
	}
}
