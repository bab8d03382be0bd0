package ledger

import (
	"encoding/binary"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// A nameTag is the key of a row that says that a name keeps a tag.
type nameTag struct {
	name roster.NameHash
	tag  uint16
}

func (w *writer) putKeptTags(changed map[nameTag]bool) {
	for k, kept := range changed {
		key := binary.BigEndian.AppendUint16(keptTagRows.ofName(k.name), k.tag)
		if kept {
			w.put(key, nothing)
		} else {
			w.batch.Delete(key)
		}
	}
}

func (d *Loaded) loadKeptTags(r reader, _ *trust.State) error {
	return r.scan(keptTagRows.key(), func(key, row []byte) error {
		if err := decode(key, row, nothing); err != nil {
			return err
		}
		d.directory.LoadKeptTag(trust.KeptTag{Name: roster.NameHash(key[2:]), Tag: binary.BigEndian.Uint16(key[len(key)-2:]), Kept: true})
		return nil
	})
}
