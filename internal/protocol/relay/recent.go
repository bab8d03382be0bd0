package relay

import "time"

// maxRecent bounds a generation of keys, which strangers may choose. A flood only has them forgotten sooner.
const maxRecent = 1 << 14

// recent holds the keys that were added within the last life at least, and within twice that at most.
type recent[K comparable] struct {
	life         time.Duration
	newer, older map[K]bool
	since        time.Duration
}

func (r *recent[K]) has(key K, now time.Duration) bool {
	r.age(now)
	return r.newer[key] || r.older[key]
}

func (r *recent[K]) empty(now time.Duration) bool {
	r.age(now)
	return len(r.newer)+len(r.older) == 0
}

func (r *recent[K]) add(key K, now time.Duration) {
	if r.age(now); r.newer == nil {
		r.newer = map[K]bool{}
	}
	r.newer[key] = true
}

func (r *recent[K]) age(now time.Duration) {
	if age := now - r.since; age >= 2*r.life {
		r.older, r.newer, r.since = nil, nil, now
	} else if age >= r.life || len(r.newer) >= maxRecent {
		r.older, r.newer, r.since = r.newer, nil, now
	}
}
