package agent

import (
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/role/agent/store"
)

// keptDenials keeps the view's denials in the journal.
type keptDenials struct {
	agent   *Agent
	journal *store.Journal
	// found is what the disk had at the start, until the view has it. Copies is the part that was noted with the digest of lost ones.
	found, copies []*trust.Denial
	// awaited says that the machine may have had denials or evidence before it started that it does not
	// enforce yet: they are lost, or its head may be too old to accept them. No traffic passes meanwhile.
	awaited bool
	// resumed says that the view and the journal have been made to agree.
	resumed bool

	// These describe the view's set as it last was with nothing to be written.
	digest  [8]byte
	inForce int
	lockOff bool
}

func (a *Agent) loadDenials(journal *store.Journal) {
	a.kept = keptDenials{agent: a, journal: journal, found: journal.Denials(), copies: journal.Copies()}
	had := len(a.kept.found) > 0 || journal.Legacy().HasNotices()
	a.kept.awaited = journal.Owed() != store.Owed{} || had && a.head.Height() < a.keys.floor
}

// Denials implements feed.Store.
func (k *keptDenials) Denials() []*trust.Denial {
	if k.awaited {
		return nil
	}
	return append(k.found, k.journal.Noticed(k.agent.head)...)
}

// regained reports whether the view has been given all the denials that have a digest. It can tell them from later ones only by the copies that the start found.
func (k *keptDenials) regained(digest [8]byte) bool {
	set := k.agent.denials
	hasAll := func(copies []*trust.Denial) bool {
		former := trust.NewDenials(k.agent.head)
		former.Restore(copies)
		return former.Digest() == digest && !slices.ContainsFunc(former.Open(), func(d *trust.Denial) bool { return set.Get(d.ID()) == nil })
	}
	return set.Digest() == digest || hasAll(k.found) || hasAll(k.copies)
}

// resume follows the view's having all that the disk had.
func (k *keptDenials) resume() {
	k.journal.End(k.agent.denials.Forgotten(), k.agent.head.Height())
	for _, d := range k.agent.denials.All() {
		k.add(d)
	}
	k.journal.Owe(store.Owed{})
	k.found, k.copies, k.resumed = nil, nil, true
	k.note()
}

// KeepDenials implements feed.Store. What the view forgets stays on the disk until that has a head as high.
func (k *keptDenials) KeepDenials(news *trust.Denial, forgotten []trust.Hash) error {
	if k.journal.End(forgotten, k.agent.head.Height()); news != nil {
		k.add(news)
	}
	k.note()
	return nil
}

func (k *keptDenials) add(d *trust.Denial) {
	k.journal.Deny(d, func() {
		k.agent.tellDenied(true, d)
		k.note()
	})
}

// note takes the set for what is durable, if it is.
func (k *keptDenials) note() {
	if set := k.agent.denials; k.resumed && k.journal.HasDenials() {
		k.digest, k.inForce, k.lockOff = set.Digest(), set.InForce(), set.LockOff()
		k.journal.Note(k.digest)
	}
}
