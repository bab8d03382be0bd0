// Package agentstore reads what older releases left on a machine's disk: the files of denials and the reserves of 0.5.0 and 0.6.0.
//
// The old files never change. They are read at each start until the store has all that they tell and removes them,
// so neither a power cut nor a full or read-only disk can leave a store half converted.
package agentstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/exclusion"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/disk/record"
	"meshlock/internal/migrate/notices"
)

const frontFile = "front"

// SpareSize is the size of each of the two reserves of 0.6.0.
const SpareSize = 4 << 10

// Names lists the files that only 0.5.0 and 0.6.0 wrote.
func Names() []string {
	return []string{"denials", "denials-copy", "notices", "notices-copy", "reserve-0", "reserve-1", frontFile, "fill"}
}

// Files is what those hold.
type Files struct {
	Notices  notices.List
	Denials  []trust.Denial
	Excluded exclusion.List
	// Durable says that the files of denials and notices are.
	Durable bool
	// Spare names a reserve that holds nothing that is needed, so that its room can be used on a full disk.
	Spare string
	// Damage says why the machine may once have had more denials.
	Damage error
}

// Read fails only if the disk cannot be read. The mark is the one kept with the machine's keys: 0 if it never had a file of denials.
func Read(d disk.Disk, network trust.Hash, mark uint64) (*Files, error) {
	l := new(Files)
	files := map[string][]byte{}
	for _, name := range Names()[:6] {
		if data, err := d.Read(name); err == nil {
			files[name] = data
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	l.readReserves(files, network)
	l.readDenials(files["denials-copy"], network)
	whole := l.readDenials(files["denials"], network)
	noticed := record.DecodeValue(files["notices"], &l.Notices, new(uint64)) == nil
	if of := new(uint64); !noticed && (record.DecodeValue(files["notices-copy"], &l.Notices, of) != nil || *of != binary.BigEndian.Uint64(network[:])) {
		l.Notices = nil
	}
	l.Durable = len(l.Notices) == 0 || d.SyncDir() == nil
	for _, name := range Names()[:2] {
		if data := files[name]; len(data) > 0 && record.Scan(data).Confirm(d, name, data, false) != nil {
			l.Durable = false
		}
	}
	_, logged := files["denials"]
	_, listed := files["notices"]
	switch {
	case logged && whole, !logged && noticed:
	case logged, listed:
		l.Damage = fmt.Errorf("the file of denials is %w: a checksum does not match", record.ErrDamaged)
	case mark != 0 || len(l.Denials)+len(l.Notices) > 0:
		l.Damage = errors.New("the file of denials is missing")
	}
	return l, nil
}

// readDenials takes what it can of a file of numbered records, and reports whether that is all.
func (l *Files) readDenials(data []byte, network trust.Hash) (whole bool) {
	found, count := record.Scan(data), uint64(0)
	for _, r := range found.Records {
		var denials []trust.Denial
		var of [8]byte
		if r.Height != count+1 || codec.Decode(bytes.Clone(r.Body), codec.Func(func(c *codec.Coder) {
			c.Fixed(of[:])
			codec.ListOf(c, &denials, 1<<20, trust.CodeDenial)
		})) != nil {
			break
		} else if of != [8]byte(network[:]) {
			return true
		}
		l.Denials = append(l.Denials, denials...)
		count++
	}
	return count > 0 && count >= found.Reached
}

// readReserves takes the newer of the two, which were written in turn.
func (l *Files) readReserves(files map[string][]byte, network trust.Hash) {
	names, newer := []string{"reserve-0", "reserve-1"}, ""
	var newest exclusion.List
	for _, name := range names {
		var e exclusion.List
		var of trust.Hash
		r := record.Unframe(files[name])
		if r.Kind == record.Exclusions && codec.Decode(r.Body, codec.Func(func(c *codec.Coder) {
			of.Code(c)
			e.DecodeSingle(c)
		})) == nil && of == network && e.From() >= newest.From() && e.Height() >= newest.Height() {
			newest, newer = e, name
		}
	}
	l.Excluded = l.Excluded.With(newest)
	if i := slices.IndexFunc(names, func(name string) bool { return name != newer && len(files[name]) == SpareSize }); i >= 0 {
		l.Spare = names[i]
	}
}

// ReadFront returns the head without a roster that 0.6.0 stored, unverified. It passes over a file that is missing or damaged.
func ReadFront(d disk.Disk) (front []trust.Evidence, err error) {
	data, err := d.Read(frontFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var e trust.Evidence
	if r := record.Unframe(data); r.Kind == record.Front && codec.Decode(r.Body, &e) == nil {
		front = append(front, e)
	}
	return front, nil
}
