package agent

import (
	"hash/crc32"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent/store"
)

const (
	nameIndexFile = "name-index"
	// shareSlots is the most slots for each share of the names.
	shareSlots = 512
	maxIndexed = 2048
	// indexSaveDelay is long because nearly every wave changes some machine's index.
	indexSaveDelay = 5 * time.Minute
)

// A nameIndex says in which slot a name was last seen, oldest first. Every name passes
// every machine in a block once a week, and each notes its depot's and a share of the
// rest. So together they can stand in for the replicas, and send nothing until asked.
type nameIndex struct {
	entries []indexedName
	file    *store.File
}

type indexedName struct{ tag, slot uint32 }

func (e *indexedName) Code(c *codec.Coder) {
	codec.Uint(c, &e.tag)
	codec.Uint(c, &e.slot)
}

func (x *nameIndex) Code(c *codec.Coder) { codec.List(c, &x.entries, maxIndexed) }

func nameTag(name string) uint32 { return crc32.ChecksumIEEE([]byte(trust.FoldName(name))) }

// shares reports whether a name is in a slot's share. A growing roster only splits shares.
func shares(table roster.Roster, slot, tag uint32) bool {
	mask := uint32(1)<<bits.Len32(table.Slots()/shareSlots) - 1
	return slot&mask == tag&mask
}

// note takes the names in new blocks that are a machine's to know.
func (x *nameIndex) note(table roster.Roster, own *trust.Credential, applied []trust.Applied) {
	for i := 0; own != nil && i < len(applied); i++ {
		for _, effect := range applied[i].Effects {
			k := effect.New
			if k == nil {
				continue
			}
			seen := indexedName{nameTag(k.Name), k.Slot}
			if k.Depot != own.Depot && !shares(table, own.Slot, seen.tag) || slices.Contains(x.entries, seen) {
				continue
			}
			x.entries = append(slices.DeleteFunc(x.entries, func(e indexedName) bool { return e.slot == seen.slot }), seen)
			x.entries = slices.Delete(x.entries, 0, max(0, len(x.entries)-maxIndexed))
			x.file.SaveIn(indexSaveDelay)
		}
	}
}

// slotOf returns where a name probably is. Only a contact can show that it is.
func (x *nameIndex) slotOf(table roster.Roster, own *trust.Credential, name string) (slot uint32, known bool) {
	if own != nil && hasName(own, name) {
		return own.Slot, true
	}
	tag := nameTag(name)
	for _, e := range slices.Backward(x.entries) {
		if e.tag != tag {
			continue
		}
		if entry := table.Entry(e.slot); entry.Occupied() && (entry.Binding.Amended == 0 || entry.Binding.Name == trust.NameHashOf(name)) {
			return e.slot, true
		}
	}
	return 0, false
}

func (a inbound) tellSlot(link node.Link, name string) {
	if slot, known := a.nameIndex.slotOf(a.older, a.self.credential, name); known {
		node.Send(link, &wire.NameAt{Slot: slot})
	}
	a.hangUp(link)
}

// indexersOf picks machines that may know a name: some with its share, and some of this depot.
func indexersOf(table roster.Roster, own uint32, name string, random *rand.Rand) (slots []uint32) {
	tag := nameTag(name)
	start, depot, sharing, near := random.Uint32N(max(1, table.Slots())), table.Entry(own).Depot, 0, 0
	for step := uint32(0); step < table.Slots() && sharing+near < 2*keepersEach; step++ {
		slot := (start + step) % table.Slots()
		switch entry := table.Entry(slot); {
		case !entry.Occupied() || slot == own:
		case entry.Depot == depot && near < keepersEach:
			near, slots = near+1, append(slots, slot)
		case shares(table, slot, tag) && sharing < keepersEach:
			sharing, slots = sharing+1, append(slots, slot)
		}
	}
	return slots
}
