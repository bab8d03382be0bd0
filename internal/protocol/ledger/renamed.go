package ledger

import (
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// A machine gives up its name when it goes, or when it is renamed. The former rows have the first case, and this file the second.

// A Renaming is the last time that a machine gave up some name for another.
type Renaming struct {
	Identity trust.PublicKey
	Height   uint64
}

func renamedRow(name roster.NameHash, identity trust.PublicKey) []byte {
	return append(renamedRows.key(name[:]...), identity[:]...)
}

// putFirstName is for a rename that has no row, as in a store of 0.10.0. A credential shows only the first name, and a height by which it had gone.
func (w *writer) putFirstName(k *trust.Credential, stored reader) {
	if k.Relabelled == 0 || k.HasName(k.First.Name) {
		return
	}
	key := renamedRow(trust.NameHashOf(k.First.Name), k.Identity)
	if found, _ := stored.get(key, number(new(uint64))); !found { // one that cannot be read is reported by whoever next reads it
		w.put(key, number(&k.Relabelled))
	}
}

// RenamedFrom returns the machines that had a name until they were renamed.
func (l *Ledger) RenamedFrom(name roster.NameHash) (renamings []Renaming, err error) {
	prefix := renamedRows.key(name[:]...)
	err = l.scanUnder(prefix, func(key, row []byte) error {
		var r Renaming
		copy(r.Identity[:], key[len(prefix):])
		err := decode(key, row, number(&r.Height))
		renamings = append(renamings, r)
		return err
	})
	return renamings, err
}
