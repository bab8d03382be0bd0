package store_test

import (
	"bytes"
	"errors"
	"iter"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/role/agent/store"
)

// denial returns the nth of any number. The journal checks no signature.
func (l *log) denial(n int) *trust.OldDenial {
	return &trust.OldDenial{Kind: trust.DenySingleSigner, Targets: []trust.Target{{Identity: l.machines[n%len(l.machines)].Identity.Public(), Slot: uint32(n), Admitted: 1}}, Issued: uint64(n), Signature: trust.Signature{63: 1}}
}

func (l *log) massDenial(n, machines int) *trust.OldDenial {
	d := &trust.OldDenial{Kind: trust.DenyApproved, Targets: slices.Repeat(l.denial(0).Targets, machines)}
	d.Targets[0].Admitted = uint64(n)
	return d
}

// deny reports whether a denial is called durable at once.
func (c *chained) deny(d trust.Denial) bool {
	stored := false
	c.journal.Deny(d, func() { stored = true })
	c.world.Run(time.Millisecond)
	return stored
}

// learn gives the chain a checkpoint at which the pages of some slots have changed, with those pages.
func (c *chained) learn(slots ...uint32) {
	for _, slot := range slots {
		c.net.Commit(c.net.Rotate(c.machines[slot]))
	}
	c.chain.Lead(trusttest.Must(c.chain.Sight().Learn(c.net.Verifier, &trust.Evidence{Checkpoints: c.net.State.Proof(), Proof: c.net.State.Known.Prove(roster.Wants(slots))})))
	c.chain.Save()
	c.world.Run(time.Second)
}

func (c *chained) has(d trust.Denial) bool {
	return slices.ContainsFunc(c.found, func(found trust.Denial) bool { return found.ID() == d.ID() })
}

func (c *chained) flush() {
	c.journal.Flush(func() {})
	c.world.Run(time.Second)
}

// tornWaysOf yields a disk with each start, and each end, of what was since written to a file.
func tornWaysOf(name string, before, after *disktest.Memory) iter.Seq2[int, *disktest.Memory] {
	return func(yield func(int, *disktest.Memory) bool) {
		was, is := trusttest.Must(before.Read(name)), trusttest.Must(after.Read(name))
		for at := range is {
			if was[at] == is[at] {
				continue
			}
			for _, data := range [][][]byte{{is[:at], was[at:]}, {was[:at], is[at:]}} {
				torn := before.Clone()
				if disk.Replace(torn, name, data...) != nil || !yield(at, torn) {
					return
				}
			}
		}
	}
}

func TestJ1EachDenialCostsOneWriteAndOneSyncFromTheFirst(t *testing.T) {
	c := newChained(t, 1)
	size := c.disk.Size()
	for n := range 3000 {
		d := c.denial(n)
		if n%1000 == 1 {
			d = c.massDenial(n, trust.MaxItems)
		}
		calls := c.disk.Calls()
		stored := false
		c.journal.Deny(d, func() { stored = c.disk.Calls() == calls+2 })
		if c.world.Run(0); !stored {
			t.Fatalf("denial %d took %d calls", n, c.disk.Calls()-calls)
		}
		if c.journal.End([]trust.Hash{d.ID()}, c.net.State.Height()+1); n%100 == 0 {
			c.advance(1)
			c.world.Run(2 * time.Second)
		}
	}
	if c.disk.Size() > size+20<<10 {
		t.Fatalf("the disk went from %d to %d bytes", size, c.disk.Size())
	}
}

func TestJ1ADenialWaitsForNoOtherFile(t *testing.T) {
	c := newChained(t, 1)
	c.syncTime = time.Minute
	c.advance(1)
	c.syncTime = 0
	if !c.deny(c.denial(0)) || len(c.stored) > 0 || !c.start(c.disk.Clone()).has(c.denial(0)) {
		t.Fatalf("it stored the heads %v", c.stored)
	}
}

func TestTheJournalGrowsForWhatIsOpen(t *testing.T) {
	c := newChained(t, 1)
	for n := range 20 {
		if !c.deny(c.massDenial(n, trust.MaxItems)) || c.writer.Err() != nil {
			t.Fatalf("denial %d: %v", n, c.writer.Err())
		}
	}
	if again := c.start(c.disk.Clone()); again.damage != nil || len(again.found) != 20 {
		t.Fatalf("it finds %d denials, and %v", len(again.found), again.damage)
	}
}

func TestJ2AFullDiskTakesDenialsForAsLongAsHeadsSettleThem(t *testing.T) {
	f := newFullDisk(t, 2500)
	c, open := f.start(f.disk), f.massDenial(0, 1)
	c.deny(open)
	for n, m := range f.machines {
		d := f.denial(n)
		if !c.deny(d) {
			t.Fatalf("denial %d: %v", n, c.writer.Err())
		}
		applied := f.net.Commit(f.net.Leave(m))
		c.journal.End([]trust.Hash{d.ID()}, f.net.State.Height())
		c.chain.Advance(f.net.State, []trust.Applied{applied})
		c.chain.Save()
		c.world.Run(time.Millisecond)
	}
	if got := f.denied(f.disk); len(got) != len(f.machines) || !f.start(f.disk.Clone()).has(open) {
		t.Fatalf("it shuts out %d machines, or has lost the open denial", len(got))
	}
}

func TestJ2DenialsThatDoNotFitHoldUpNeitherSmallerOnesNorHeads(t *testing.T) {
	f := newFullDisk(t, 500)
	c, large := f.start(f.disk), 0
	for c.deny(f.massDenial(large, trust.MaxItems)) {
		large++
	}
	if !c.deny(f.denial(1)) || !errors.Is(c.writer.Err(), syscall.ENOSPC) {
		t.Fatalf("after %d large ones: %v", large, c.writer.Err())
	}
	for n := 2; c.deny(f.denial(n)); n++ {
	}
	f.leave(f.machines)
	c.chain.Advance(f.net.State, f.applied)
	c.chain.Save()
	c.world.Run(time.Second)
	if got := f.denied(f.disk); len(got) != len(f.machines) {
		t.Fatalf("it shuts out %d machines: %v", len(got), c.writer.Err())
	}

	f.disk.SetCapacity(-1)
	if c.world.Run(5 * time.Second); c.writer.Err() != nil || !f.start(f.disk.Clone()).has(f.massDenial(large, trust.MaxItems)) {
		t.Fatalf("with room again: %v", c.writer.Err())
	}
}

// Each process writes, meets a fault and ends in some way. Whatever one has called durable, every later one must find.
func TestJ3WhatIsCalledDurableOutlastsFailedSyncsKillsAndPowerCuts(t *testing.T) {
	l := newLog(t, 1, 1)
	var heads []*trust.State
	var blocks []trust.Applied
	for range 40 {
		blocks, heads = append(blocks, l.net.Commit(l.net.Rotate(l.machines[0]))), append(heads, l.net.State)
	}
	for seed := range uint64(300) {
		random, d := rand.New(rand.NewPCG(seed, 0)), l.disk.Clone()
		var durable []trust.Denial
		var height uint64
		for life := range 12 {
			c := l.start(d)
			head, sure := c.chain.Stored()
			if c.damage != nil || head.Height() < height || slices.ContainsFunc(durable, func(d trust.Denial) bool { return !c.has(d) }) {
				t.Fatalf("seed %d, life %d: %d denials of %d and head %d of %d; %v", seed, life, len(c.found), len(durable), head.Height(), height, c.damage)
			}
			if durable = c.found; sure {
				height = head.Height()
			}
			if random.IntN(4) > 0 {
				d.FailAt(1+random.IntN(6), random.IntN(4) == 0)
			} else {
				d.CutPowerAt(1+random.IntN(6), nil)
			}
			for range random.IntN(4) {
				switch n := int(random.Uint32()); n % 3 {
				case 0:
					next := c.chain.State().Height() - 1
					c.chain.Advance(heads[next], blocks[next:next+1])
					c.chain.Save()
					c.world.Run(time.Millisecond)
					head, _ = c.chain.Stored()
					height = head.Height()
				default:
					if denial := l.massDenial(n, 1+n%2*random.IntN(trust.MaxItems)); c.deny(denial) {
						durable = append(durable, denial)
					}
				}
			}
			d.FailAt(-1, false)
			if d.Resume(); random.IntN(2) == 0 {
				d.CrashTorn(random)
			}
		}
	}
}

func TestATornRecordOfEitherKindIsNoDamageAndCostsNoOther(t *testing.T) {
	c := newChained(t, 1)
	for n := range 4 {
		if n > 0 { // the next is a base
			c.disk.FailAt(1, false)
			c.deny(c.denial(n))
		}
		before := c.disk.Clone()
		c.deny(c.denial(n))
		for cut, torn := range tornWaysOf(store.JournalFile, before, c.disk) {
			if again := c.start(torn); again.damage != nil || len(again.found) < n {
				t.Fatalf("denial %d, cut at %d: it finds %d, and %v", n, cut, len(again.found), again.damage)
			}
		}
		c.flush()
	}
}

func TestJ4AnyDamageToTheJournalIsNoticedAndRemembered(t *testing.T) {
	c := newChained(t, 1)
	for n := range 3 {
		c.deny(c.denial(n))
	}
	c.flush()
	data := trusttest.Must(c.disk.Read(store.JournalFile))
	used := len(bytes.TrimRight(data, "\x00"))
	last := bytes.LastIndex(data, []byte("mlk1"))
	for at := range used {
		flipped := bytes.Clone(data)
		flipped[at] ^= 1 << (at % 8)
		for _, damaged := range [][][]byte{{flipped}, {data[:at]}, {data[:at], make([]byte, len(data)-at)}} {
			d := c.disk.Clone()
			c.must(disk.Replace(d, store.JournalFile, damaged...))
			if c.start(d).damage == nil {
				t.Fatalf("damage at byte %d is not noticed", at)
			}
			if again := c.start(d.Clone()); again.journal.Owed() != (store.Owed{Unknown: true}) || len(again.found) != 3 {
				t.Fatalf("byte %d: the next start owes %v, and has %d denials", at, again.journal.Owed(), len(again.found))
			}
		}
		d := c.disk.Clone()
		if c.must(errors.Join(disk.Replace(d, store.JournalFile, flipped), d.Remove(store.NoteFile))); at < last && c.start(d).damage == nil {
			t.Fatalf("without the note, damage at byte %d is not noticed", at)
		}
	}
}

func TestV2AllEvidenceIsKeptOnAFullDisk(t *testing.T) {
	const pages = 20
	l := newLog(t, 4, pages*roster.PageSlots)
	stored, c := l.net.State, l.start(l.disk)
	c.disk.SetCapacity(c.disk.Size())
	var gone []*trust.Credential
	for page := range uint32(pages) {
		m := l.machines[page*roster.PageSlots+1]
		gone = append(gone, l.net.Credential(m))
		l.net.Commit(l.net.Leave(m))
		l.net.Commit(l.net.Change(func(*trust.Change) {}))
		c.learn(0, page*roster.PageSlots+2)

		again := l.start(c.disk.Clone())
		sight := again.chain.Sight()
		if sight.Head() != l.net.State.Head() || sight.Whole().Head() != stored.Head() || !sight.Shows(l.net.Credential(l.machines[0])) || !c.chain.Proves(0, sight.Height()) {
			t.Fatalf("after page %d it starts at height %d: %v", page, sight.Height(), c.writer.Err())
		}
		for slot := uint32(0); slot < pages*roster.PageSlots; slot += roster.PageSlots {
			if said, is := c.chain.Proved().At(slot).Height(), sight.At(slot).Height(); said > is {
				t.Fatalf("after page %d, slot %d is said to be durable at height %d, and is at %d", page, slot, said, is)
			}
		}
		for _, k := range gone {
			if sight.Current(k) == nil {
				t.Fatalf("after page %d it has forgotten that slot %d is gone", page, k.Slot)
			}
		}
		for _, m := range l.machines[page*roster.PageSlots+3:][:10] {
			l.must(sight.Current(l.net.Credential(m)))
		}
	}
}

func TestV1TheNewestEpochOutlastsAFullDisk(t *testing.T) {
	f := newFullDisk(t, 2)
	f.commit(f.net.Change(func(*trust.Change) {}))
	f.keep(f.applied)
	if proved := f.start(f.disk.Clone()).chain.Proved(); proved.Authority().Epoch != 1 || proved.Whole().Head() != f.net.State.Head() {
		t.Fatalf("it starts in epoch %d", proved.Authority().Epoch)
	}
}

// BenchmarkDenialOnARealDisk stores denials in $TMPDIR, a hundred of which are open at most.
func BenchmarkDenialOnARealDisk(b *testing.B) {
	l, d := newLog(b, 1, 1), disk.Dir(b.TempDir())
	l.must(store.WriteHead(d, l.net.State))
	c := l.start(d)
	for n := 0; b.Loop(); n++ {
		denial := l.denial(n)
		c.journal.Deny(denial, nil)
		c.world.Run(0)
		if c.journal.End([]trust.Hash{denial.ID()}, 0); n%100 == 0 {
			b.StopTimer()
			c.advance(1)
			b.StartTimer()
		}
	}
}
