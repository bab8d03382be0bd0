package fleet

import (
	"maps"
	"slices"
	"time"

	"meshlock/internal/core/trust"
)

// journalTime is how long a sound disk has to record what its machine has learnt.
const journalTime = time.Second

// Knowledge is the most that a machine has shown that it knows. It only grows, and
// whatever the machine is told later, it must keep out all whom this shuts out.
type knowledge struct {
	// whole is the height of its whole head, and proved has those of each slot's newer entries, rising.
	whole  uint64
	proved map[uint32][]uint64
	epoch  uint32
	// denied has an honest signer's hold of the machine in a slot.
	denied map[uint32]honestHold
}

type honestHold struct {
	*trust.Hold
	identity trust.PublicKey
}

type denier struct {
	signer trust.SignerID
	target trust.Target
}

func newKnowledge() knowledge {
	return knowledge{proved: map[uint32][]uint64{}, denied: map[uint32]honestHold{}}
}

func (k knowledge) clone() knowledge {
	k.proved, k.denied = maps.Clone(k.proved), maps.Clone(k.denied)
	return k
}

// at is the height of the newest entry that is proved for a slot.
func (k knowledge) at(slot uint32) uint64 { return slices.Max(k.heights(slot)) }

func (k knowledge) heights(slot uint32) []uint64 { return append(slices.Clip(k.proved[slot]), k.whole) }

func (k *knowledge) add(sight *trust.Sight, slots []uint32) {
	k.epoch = max(k.epoch, sight.Authority().Epoch)
	for _, slot := range slots {
		if height := sight.At(slot).Height(); height > k.at(slot) {
			k.proved[slot] = append(slices.Clip(k.proved[slot]), height)
		}
	}
}

func (k *knowledge) merge(other knowledge) {
	k.whole, k.epoch = max(k.whole, other.whole), max(k.epoch, other.epoch)
	maps.Copy(k.denied, other.denied)
	for slot, heights := range other.proved {
		k.proved[slot] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(k.proved[slot], heights))))
	}
}

// enforced takes a whole head, stored or not.
func (t *fakeTunnel) enforced(head *trust.Sight) {
	if !t.alive() || !t.f.checkHead(t.m.Name, head.Head()) {
		return
	}
	if !head.Known.Whole() {
		t.f.fail("V1: %s goes by height %d, and lacks pages of it", t.m.Name, head.Height())
	}
	if head.Height() < t.whole {
		t.f.fail("V1: the whole head of %s fell from %d to %d", t.m.Name, t.whole, head.Height())
	}
	t.whole, t.known.whole = head.Height(), max(t.known.whole, head.Height())
	t.learnt(head)
}

// evidence takes a newer checkpoint or page.
func (t *fakeTunnel) evidence(sight *trust.Sight, stored bool) {
	if !t.alive() || !t.f.checkHead(t.m.Name, sight.Head()) {
		return
	}
	if stored {
		t.m.kept.add(sight, t.f.castSlots())
		return
	}
	if sight.Authority().Hash() != t.f.truthAt(sight.Height()).authority.Hash() {
		t.f.fail("P3: at height %d, %s trusts other keys than the log names", sight.Height(), t.m.Name)
	}
	t.known.add(sight, t.f.castSlots())
	t.f.note("evidence", "%s, at height %d, of the slots %v", t.m.Name, sight.Height(), t.known.proved)
	t.learnt(sight)
}

func (t *fakeTunnel) learnt(sight *trust.Sight) {
	t.known.epoch = max(t.known.epoch, sight.Authority().Epoch)
	t.env.Post(func() {
		t.checkEpoch()
		for _, slot := range slices.Sorted(maps.Keys(t.peers)) {
			t.checkKnown(slot)
		}
	})
	t.keepSoon()
}

// keepSoon waits in two steps, since one that is paused meanwhile has its timers fall due together.
func (t *fakeTunnel) keepSoon() {
	known := t.known.clone()
	t.env.After(journalTime/2, func() {
		t.env.After(journalTime/2, func() {
			if t.m.recalled.merge(known); !t.m.faulty && !t.f.slow {
				t.m.kept.merge(known)
			}
		})
	})
}

// denied notes the honest holds that the machine enforces against machines that run.
func (t *fakeTunnel) denied([]trust.Ref, bool) {
	if t.agent == nil || !t.alive() {
		return
	}
	for _, d := range t.agent.Blocklist().Open() {
		h, isHold := d.(*trust.Hold)
		if !isHold || h.Suspend || !t.agent.Blocklist().BlocksSlot(h.Machine.Slot) {
			continue
		}
		for _, m := range t.f.machines {
			if own := m.tunnel.own; own != nil && h.Machine.Names(own.Target()) && t.f.honestlyDenied[denier{h.Signer, own.Target()}] {
				t.known.denied[own.Slot] = honestHold{h, own.Identity}
				t.checkKnown(own.Slot)
				t.keepSoon()
			}
		}
	}
}

// checkKnown holds a live peer against all that the machine has known.
func (t *fakeTunnel) checkKnown(slot uint32) {
	p, live := t.peers[slot]
	if !live || !t.alive() || p.listed && t.open {
		return
	}
	f, height := t.f, max(t.known.at(slot), p.since)
	for _, known := range t.known.heights(slot) {
		if known >= p.since && !f.truthAt(known).trusts(slot, p.key) && !t.mayOverlook(slot, p.since, known) {
			f.fail("V2: %s has known slot %d at height %d, and passes traffic for its key of height %d", t.m.Name, slot, known, p.since)
		}
	}
	if floor := t.floor(); height < floor {
		f.fail("V4: %s lets slot %d in by an entry at height %d, below its own admission at %d", t.m.Name, slot, height, floor)
	}
	if d, denied := t.known.denied[slot]; denied && f.truthAt(height).slots[slot].identity == d.identity && !t.hasSeenEnd(d.Hold) {
		f.fail("VR2: %s passes traffic for slot %d, which it knows only at height %d and signer %d has denied", t.m.Name, slot, height, d.Signer)
	}
}

// mayOverlook reports whether a key of one height may pass, although the machine has known a later that lacks it.
func (t *fakeTunnel) mayOverlook(slot uint32, earlier, later uint64) bool {
	return later > t.whole && t.mayBeKept(slot, earlier, later)
}

// mayBeKept reports whether the removal that has cut off a slot's vouch of an earlier height kept its machine. A page does not
// tell that its new vouch, so the old one stands.
func (t *fakeTunnel) mayBeKept(slot uint32, earlier, later uint64) bool {
	f := t.f
	old, now := f.truthAt(earlier).slots[slot], f.truthAt(later).slots[slot]
	cutOff := func(height uint64) bool { return old.cutOffIn(f.truthAt(height).authority) }
	if now.identity != old.identity || now == old || !cutOff(later) {
		return false
	}
	removal := later
	for removal > earlier && cutOff(removal-1) {
		removal--
	}
	return f.truthAt(removal).slots[slot].vouched == removal
}

func (t *fakeTunnel) checkEpoch() {
	if t.agent != nil && t.agent.Head().Authority().Epoch < t.known.epoch {
		t.f.fail("V1: the authority of %s fell from epoch %d to %d", t.m.Name, t.known.epoch, t.agent.Head().Authority().Epoch)
	}
}

func (t *fakeTunnel) floor() uint64 {
	if t.own == nil {
		return 0
	}
	return t.own.Admitted
}

// hasSeenEnd reports whether a whole head that the machine has had shows a hold's ticket spent or burnt, or whether
// a script has released it. No other change of authority excuses a machine that lets the denied one in.
func (t *fakeTunnel) hasSeenEnd(h *trust.Hold) bool {
	return t.f.truthAt(t.known.whole).purses[h.Signer].ended(h.Ticket) || t.f.released[h.Signer]
}
