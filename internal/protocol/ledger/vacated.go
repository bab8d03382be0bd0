package ledger

import (
	"bytes"
	"encoding/binary"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// `revoke` asks whether a name or mesh address had an earlier holder that was revoked. Reading every former machine for that
// would delay each revocation, so the ledger keeps an empty row for each such name and address.
// A machine that has left counts as revoked here once the log says that someone meant to revoke it.
//
// The rows are complete up to the height in vacatedRow. If that is not the head, as after a recovery or
// after an earlier release has run on the store, the next append writes them all again.

var nothing = codec.Func(func(*codec.Coder) {})

func vacatedName(name roster.NameHash) []byte { return vacatedNameRows.key(name[:]...) }

func vacatedHost(host roster.Host) []byte {
	return binary.BigEndian.AppendUint32(vacatedHostRows.key(), uint32(host))
}

func (w *writer) putVacated(k *trust.Credential, kind trust.Kind) {
	if kind != trust.KindLeave {
		w.put(vacatedName(k.NameHash()), nothing)
		w.put(vacatedHost(k.Host()), nothing)
	}
}

// completeVacated adds any rows that the store may lack, and notes that they will be complete up to a height.
func (l *Ledger) completeVacated(w *writer, height uint64) error {
	if l.vacatedTo != l.State().Height() {
		former, err := l.former(l.State(), true, func(Machine) bool { return true })
		if err != nil {
			return err
		}
		for _, m := range former {
			w.putVacated(m.Credential, m.End.Kind)
			w.putFirstName(m.Credential, l.reader)
		}
		var relabelled []*trust.Credential
		err = l.scan(credentialRows.key(), func(key, row []byte) error { // the directory may still be loading, and reports any bad row
			if k := new(trust.Credential); decode(key, bytes.Clone(row), k) == nil && k.Relabelled > 0 {
				relabelled = append(relabelled, k)
			}
			return nil
		})
		if err != nil {
			return err
		}
		for _, k := range relabelled {
			w.putFirstName(k, l.reader)
		}
	}
	l.vacatedTo = height
	w.put(vacatedRow.key(), number(&height))
	return nil
}

// MayHaveRevokedName is false only if no machine that had a name was ever revoked.
func (l *Ledger) MayHaveRevokedName(name roster.NameHash) bool {
	return l.mayBeVacated(vacatedName(name))
}

// MayHaveRevokedHost is false only if no machine that had a mesh address was ever revoked.
func (l *Ledger) MayHaveRevokedHost(host roster.Host) bool { return l.mayBeVacated(vacatedHost(host)) }

func (l *Ledger) mayBeVacated(key []byte) bool {
	found, err := l.get(key, nothing)
	return found || err != nil || l.vacatedTo != l.State().Height()
}
