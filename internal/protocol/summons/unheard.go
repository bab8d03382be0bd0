package summons

import (
	"time"

	"meshlock/internal/core/trust"
)

// A hidden machine's parents could both drop its summonses or its answers, and no signer could get past them.
// So a machine keeps track of whether the signers hear it. If they do not, it links to the relays itself for a while.

const (
	// usualPeriod lies between a signer's roll calls. It does not divide a day, so they meet a machine that is on at the same hour each day.
	usualPeriod = 217 * time.Minute
	// A short limit shortens the period, so that a machine misses about leastCalls roll calls before it expires.
	leastCalls = 32
	// MaxSummoned is for each summons of a roll call. One link can queue the answers of so many machines.
	MaxSummoned = 2048
	// AnswerTime is how long a signer waits for the answers to a summons.
	AnswerTime = 3 * time.Second
	// A machine may link to the relays in one period of so many. If signers are down, the whole fleet goes unheard, and must not crowd the relays.
	turns = leastCalls / 2
)

// Limit is the absence after which a machine expires, or 0 if none does.
func Limit(head *trust.Summary) time.Duration {
	const century = 100 * 365 * 24 * 60 * 60
	settings := &head.Extension.Settings
	if !settings.OldAgentsEnded { // an agent of 0.8.0 answers no summons
		return 0
	}
	return time.Duration(min(settings.ExpireAfter, century)) * time.Second
}

// Period lies between a signer's roll calls. It leaves most of the fleet's allowance of polls to operators, and time to summon every machine, however short the limit is.
func Period(head *trust.Summary) time.Duration {
	limit := Limit(head)
	if limit == 0 {
		return usualPeriod
	}
	calls := max(len(head.Authority.ActiveIDs()), 1+int(head.Slots)/MaxSummoned)
	return min(usualPeriod, max(limit/leastCalls, time.Duration(calls)*AnswerTime))
}

// hearing is what a machine knows of whether the signers hear it.
type hearing struct {
	// serials has each signer's latest summons that named the machine and did not miss it. A serial is a date, so a parent gains nothing by keeping one for later.
	serials map[trust.SignerID]uint64
	// since is the uptime from which summonses were to be expected, and until ends the present links to the relays.
	since, until time.Duration
}

func (h *hearing) note(signer trust.SignerID, serial uint64) {
	if h.serials == nil {
		h.serials = map[trust.SignerID]uint64{}
	}
	h.serials[signer] = max(h.serials[signer], serial)
}

// NeedsRelays reports whether the machine in a slot should keep its own links to the relays, and at which uptime to ask again at the latest.
// It reads the wall clock, so that its turn comes however often it restarts.
func (r *Router) NeedsRelays(slot uint32) (needs bool, again time.Duration) {
	head, h, now := &r.table.Sight().Summary, &r.hearing, r.table.Env.Uptime()
	period := Period(head)
	if Limit(head) == 0 {
		h.since = now
		return false, now + period
	}
	sinceTurn := (time.Duration(max(0, r.table.Env.Now().UnixNano())) + time.Duration(slot%turns)*period) % (turns * period)
	if now >= h.until && sinceTurn < period && r.isUnheard() {
		h.until = now + period + Life
	}
	if now < h.until {
		return true, h.until
	}
	return false, now + turns*period - sinceTurn
}

// isUnheard reports whether enough signers to expire the machine have not heard it for two roll calls.
// A stolen signer may only pretend to hear it, so after much longer a single signer is enough.
func (r *Router) isUnheard() bool {
	head, env, deaf := &r.table.Sight().Summary, r.table.Env, 0
	for _, id := range head.Authority.ActiveIDs() {
		unheard := min(env.Uptime()-r.hearing.since, env.Now().Sub(time.UnixMilli(int64(r.hearing.serials[id]))))
		if unheard > Limit(head)/4+2*Period(head) {
			return true
		} else if unheard > 2*Period(head) {
			deaf++
		}
	}
	return deaf >= head.Authority.Approvals()
}
