package relay

import "meshlock/internal/core/roster"

// AskHeads asks a signer's machines for signs of life, which carry their heights. The function that it returns reports whether
// none has a later head, and machines of two depots have since shown this one. One depot may be cut off together with the signer,
// so its word is enough only if there is no other.
func (l *Links) AskHeads() (level func() bool) {
	since := l.env.Uptime() - pingTime
	for _, t := range l.ties {
		t.ping()
	}
	return func() bool {
		head, agreeing := l.feed.State(), map[roster.Depot]bool{}
		for _, t := range l.ties {
			switch height := l.feed.HeightOf(t.link); {
			case !t.answered || !t.proved:
			case height > head.Height():
				return false
			case height == head.Height() && t.far && t.heard() >= since:
				agreeing[head.Roster.Entry(t.slot).Depot] = true
			}
		}
		for _, depot := range head.Roster.Depots() {
			if !agreeing[depot] {
				return len(agreeing) >= 2
			}
		}
		return len(agreeing) > 0
	}
}
