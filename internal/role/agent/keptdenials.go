package agent

import (
	"meshlock/internal/core/trust"
	"meshlock/internal/role/agent/store"
)

// keptDenials keeps the view's denials in the journal.
type keptDenials struct {
	agent   *Agent
	journal *store.Journal
	// found is what the disk had at the start, until the view has it.
	found []trust.Denial
	// awaited says that the head may be too old to accept those. No traffic passes meanwhile.
	awaited bool
	// resumed says that the view and the journal have been made to agree.
	resumed bool

	// These describe the view's set as it last was with nothing to be written.
	digest  [8]byte
	inForce int
	lockOff bool
}

func (a *Agent) loadDenials(journal *store.Journal) {
	a.kept = keptDenials{agent: a, journal: journal, found: journal.Denials()}
	had := len(a.kept.found) > 0 || journal.Legacy().HasNotices()
	a.kept.awaited = had && a.head.Height() < max(a.keys.floor, journal.Owed().Height)
}

// Denials implements feed.Store.
func (k *keptDenials) Denials() []trust.Denial {
	if k.awaited {
		return nil
	}
	return append(k.found, k.journal.Noticed(k.agent.head)...)
}

// resume follows the view's having all that the disk had.
func (k *keptDenials) resume() {
	k.add(k.agent.denials.All()...)
	k.found, k.resumed = nil, true
	k.note()
	k.agent.finishUpgrade()
}

// KeepDenials implements feed.Store. What the view forgets stays on the disk until that has a head as high.
func (k *keptDenials) KeepDenials(news trust.Denial, forgotten []trust.Hash) error {
	if k.journal.End(forgotten, k.agent.head.Height()); news != nil {
		k.add(news)
	}
	k.note()
	return nil
}

// KeepBurst implements broadcast.BurstStore.
func (k *keptDenials) KeepBurst(news []trust.Denial) { k.add(news...) }

// EraseDenials implements broadcast.LazyStore.
func (k *keptDenials) EraseDenials(ids []trust.Hash) { k.journal.Erase(ids) }

// add stores a burst with one sync. The agent calls note after each write.
func (k *keptDenials) add(denials ...trust.Denial) {
	k.journal.DenyAll(denials, func(d trust.Denial) { k.agent.tellDenied(true, d) })
}

// note takes the set for what is durable, if it is.
func (k *keptDenials) note() {
	if set := k.agent.denials; k.resumed && k.journal.HasDenials() {
		k.digest, k.inForce, k.lockOff = set.Digest(), set.InForce(), set.LockOff()
	}
}
