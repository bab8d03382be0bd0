package census

import (
	"cmp"
	"slices"
	"time"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// maxHolders is how many machines one poll asks for their revocations. It keeps the answers under 2 MB when a whole fleet has the alarm.
const maxHolders = 256

// A Holding is one machine's signed word on the revocations that it holds and its log lacks.
type Holding struct {
	Holder *trust.Credential
	Held   []wire.Held
}

// Cases finds the machines that a holding names. It leaves out those that have gone from the directory, since their ends are sealed.
func (h Holding) Cases(directory *trust.Directory) (cases []blocklist.Case) {
	for _, held := range h.Held {
		k, fate := directory.Slot(held.Slot), blocklist.Fate(held.Fate)
		if fate < blocklist.Pending || fate > blocklist.Lapsed || k == nil || !isTarget(k, held) {
			continue
		}
		at := slices.IndexFunc(cases, func(c blocklist.Case) bool { return c.Machine == k.Target().Ref() && c.Fate == fate })
		if at < 0 {
			at, cases = len(cases), append(cases, blocklist.Case{Machine: k.Target().Ref(), Fate: fate})
		}
		cases[at].Signers = append(cases[at].Signers, held.Signer)
	}
	for i := range cases {
		c := &cases[i]
		c.Hold, c.Signers = len(c.Signers) == 1, slices.DeleteFunc(c.Signers, func(id trust.SignerID) bool { return id == wire.NoHold })
	}
	return cases
}

// isTarget tells the machine that a revocation names from a later one in the same slot.
func isTarget(k *trust.Credential, held wire.Held) bool {
	bothKnown := held.Identity != [8]byte{} && k.Target().HasIdentity()
	return k.Admitted <= held.Since && (!bothKnown || held.Identity == [8]byte(k.Identity[:]))
}

// holdings has the answers to the latest poll for revocations, by holder.
type holdings struct {
	Poll
	by map[trust.PublicKey]*Holding
}

// of returns a machine's holding, or nil if it has given none since a stamp.
func (h holdings) of(holder trust.PublicKey, since time.Time) *Holding {
	if h.Asked.Before(since) {
		return nil
	}
	return h.by[holder]
}

func (a answer) alarmedSince(since time.Time) bool {
	return a.conditions&wire.DenialAlarm != 0 && !a.asked.Before(since)
}

// LastHolder returns the slot up to which a poll should ask for revocations. It returns false if no machine that could name any has the alarm.
func (c *Census) LastHolder(since time.Time) (slot uint32, found bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var slots []uint32
	for _, latest := range c.latest {
		if latest.alarmedSince(since) {
			slots = append(slots, latest.slot)
		}
	}
	if len(slots) == 0 {
		return 0, false
	}
	slices.Sort(slots)
	return slots[min(len(slots), maxHolders)-1], true
}

// SentHeld notes a poll for revocations, and forgets the answers to the last.
func (c *Census) SentHeld(poll Poll) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = holdings{poll, map[trust.PublicKey]*Holding{}}
}

// TakeHeld is Take for the answers to a poll for revocations.
func (c *Census) TakeHeld(poll Poll, reports []wire.Report, directory *trust.Directory) {
	c.take(poll, reports, directory, (*wire.Report).HeldStatement, c.keepHeld)
}

func (c *Census) keepHeld(poll Poll, author *trust.Credential, report wire.Report) {
	if poll.Nonce != c.held.Nonce {
		return
	}
	holding := cmp.Or(c.held.by[author.Identity], &Holding{Holder: author})
	if held := report.Held(); len(holding.Held) < wire.MaxHeld && !slices.Contains(holding.Held, held) {
		holding.Held = append(holding.Held, held)
	}
	c.held.by[author.Identity] = holding
}

// Holdings returns, by slot, what the machines have named whose latest report has the alarm and is no older than since.
// Awaited counts those that the last poll asked and whose answers are not all in.
func (c *Census) Holdings(since time.Time) (all []Holding, awaited int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	lastSlot, asked := (&wire.Poll{Nonce: c.held.Nonce}).AsksHeld()
	for identity, latest := range c.latest {
		if !latest.alarmedSince(since) {
			continue
		}
		holding := c.held.of(identity, since)
		if holding != nil {
			all = append(all, Holding{holding.Holder, slices.Clone(holding.Held)})
		}
		if asked && latest.slot <= lastSlot && !holding.has(wire.MaxHeld) {
			awaited++
		}
	}
	slices.SortFunc(all, func(a, b Holding) int { return cmp.Compare(a.Holder.Slot, b.Holder.Slot) })
	return all, awaited
}

// has reports whether the holder's answers are all in, or else enough of them. The holding may be nil.
func (h *Holding) has(enough int) bool {
	return h != nil && len(h.Held) >= min(int(h.Held[0].Of), enough)
}
