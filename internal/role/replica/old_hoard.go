package replica

import (
	"time"

	"meshlock/internal/core/trust"
)

// Before version 4 of the rules the log does not count the keys that one signer makes every server keep in memory.
// So until the switch each replica bounds them by a rate, as 0.9.1 did.
var hoard = Rate{10, 2_000_000}

// allowUpdate is allowAuthor within the hoard. The directory is nil while it is loading.
func (l *limiter) allowUpdate(now time.Duration, u *trust.Update, head *trust.State, directory *trust.Directory) bool {
	keys, who := newKeys(u, directory), author{laneID: laneID{signer: u.Signer}, hoard: true}
	if keys == 0 || head.Authority().HasTickets() {
		return l.allowAuthor(now, u)
	}
	if l.authors[who] == nil {
		l.authors[who] = hoard.bucket()
	}
	kept := l.authors[who]
	return kept.TokensAt(instant(now)) >= float64(keys) && l.allowAuthor(now, u) && kept.AllowN(instant(now), keys)
}

// newKeys leaves out the withdrawal of a recorded token, so that always goes through.
func newKeys(u *trust.Update, directory *trust.Directory) (count int) {
	if u.Kind == trust.KindTokens || u.Kind == trust.KindPermit {
		return max(1, vouchCost(u))
	}
	for _, key := range u.Tokens {
		if directory != nil && directory.Registry.Find(key) == nil {
			count++
		}
	}
	return count
}
