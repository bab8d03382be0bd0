package notes

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/ledger"
)

const (
	draftPrefix    = "SN" // by number: a draft
	oldDraftPrefix = "Sn" // by hash: an unsealed note of 0.9.0, which kept no order
	silencePrefix  = "Sm" // by machine: that the signer was asked to revoke it with no motive
	memoryRow      = "SM" // the height above which the store has those rows
)

// A draft is a note that the log may lack.
type draft struct {
	trust.Note
	// number gives the order of writing, and height is one that the note must be sealed above.
	number, height uint64
}

// Code implements codec.Value.
func (d *draft) Code(c *codec.Coder) {
	d.Note.Code(c)
	codec.Uint(c, &d.number)
	codec.Uint(c, &d.height)
}

// row is the draft's key. Those of 0.9.0 have the number 0.
func (d *draft) row() []byte {
	if d.number == 0 {
		hash := trust.HashOf("unsealed note", &d.Note)
		return append([]byte(oldDraftPrefix), hash[:]...)
	}
	return binary.BigEndian.AppendUint64([]byte(draftPrefix), d.number)
}

// loadDrafts returns the oldest first.
func loadDrafts(disk kv.Reader) (drafts []*draft, _ error) {
	load := func(prefix string, part func(*draft) codec.Value) (damage error) {
		err := disk.Scan([]byte(prefix), kv.PrefixEnd([]byte(prefix)), func(key, row []byte) bool {
			d := new(draft)
			if codec.Decode(bytes.Clone(row), part(d)) != nil || !bytes.Equal(key, d.row()) {
				damage = fmt.Errorf("%w: row %x", ledger.ErrDamaged, key)
			}
			drafts = append(drafts, d)
			return damage == nil
		})
		return errors.Join(err, damage)
	}
	err := errors.Join(load(oldDraftPrefix, func(d *draft) codec.Value { return &d.Note }), load(draftPrefix, func(d *draft) codec.Value { return d }))
	return drafts, err
}

func silenceRow(identity trust.PublicKey) []byte {
	subject := ledger.SubjectOf(identity)
	return append([]byte(silencePrefix), subject[:]...)
}

// KeepSilent remembers that some machines were asked for with no motive. In the log that looks like a note which a crash has lost.
func (b *Book) KeepSilent(machines []trust.Target) {
	var batch kv.Batch
	for _, m := range machines {
		batch.Set(silenceRow(m.Identity), []byte{1})
		b.silent[ledger.SubjectOf(m.Identity)] = true
	}
	b.ledger.Disk.Put(&batch)
}

// KeptSilent reports whether KeepSilent was called for a machine.
func (b *Book) KeptSilent(identity trust.PublicKey) bool {
	_, err := b.ledger.Disk.Get(silenceRow(identity))
	return b.silent[ledger.SubjectOf(identity)] || !errors.Is(err, kv.ErrNotFound)
}

// CaughtUp begins the memory of a store that is new, restored, or from a release that did not KeepSilent.
func (b *Book) CaughtUp(restored bool) {
	if _, known := b.memoryBegan(); restored || !known {
		var batch kv.Batch
		batch.Set([]byte(memoryRow), binary.BigEndian.AppendUint64(nil, b.ledger.State().Height()))
		b.ledger.Disk.Put(&batch)
	}
}

// Remembers reports whether the store is old enough to know of a KeepSilent for what was revoked at a height.
func (b *Book) Remembers(height uint64) bool {
	began, known := b.memoryBegan()
	return known && height > began
}

func (b *Book) memoryBegan() (height uint64, known bool) {
	row, err := b.ledger.Disk.Get([]byte(memoryRow))
	if err != nil || len(row) != 8 {
		return 0, false
	}
	return binary.BigEndian.Uint64(row), true
}
