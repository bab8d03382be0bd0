// Package record frames what a machine stores. Every file is a run of records:
//
//	magic 4 | kind 1 | height 8 | body length 4 | body CRC 4 | header CRC 4 | body
//
// Numbers are big-endian, and the CRC is CRC-32C. The header has a checksum of
// its own so that a damaged file still tells how high the machine had been.
package record

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"iter"

	"meshlock/internal/core/codec"
	"meshlock/internal/edge/disk"
)

const magic = "mlk1"

// HeaderSize is the length of all that comes before the body.
const HeaderSize = 25

// ErrDamaged reports a file that fails its checksum or cannot be decoded.
var ErrDamaged = errors.New("damaged")

// A Kind says what a body holds.
type Kind byte

// The kinds.
const (
	Snapshot Kind = 1 + iota
	Blocks
	Value // the only record of a small file
	Jump
	Height     // the only record of HeightFile
	Exclusions // in a reserve of 0.6.0
	Front      // in its front
	_          // in its fill
	Base       // in the journal, whose records have a number in place of a height
	Added
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Record is one that was read. It has a Body only if it is Whole.
type Record struct {
	Kind   Kind
	Height uint64
	Body   []byte
	Size   int
	Whole  bool
}

// Frame returns a record's header, followed by the pieces of its body.
func Frame(kind Kind, height uint64, body ...[]byte) (pieces [][]byte, size int) {
	var sum uint32
	for _, piece := range body {
		sum, size = crc32.Update(sum, castagnoli, piece), size+len(piece)
	}
	header := append(append(make([]byte, 0, HeaderSize), magic...), byte(kind))
	header = binary.BigEndian.AppendUint64(header, height)
	header = binary.BigEndian.AppendUint32(header, uint32(size))
	header = binary.BigEndian.AppendUint32(header, sum)
	header = binary.BigEndian.AppendUint32(header, crc32.Checksum(header, castagnoli))
	return append([][]byte{header}, body...), HeaderSize + size
}

// Unframe reads the record at the start of data. Its size is 0 if the header
// is unreadable. It has no body unless it is whole.
func Unframe(data []byte) Record {
	if len(data) < HeaderSize || string(data[:4]) != magic ||
		binary.BigEndian.Uint32(data[21:]) != crc32.Checksum(data[:21], castagnoli) {
		return Record{}
	}
	length := min(binary.BigEndian.Uint32(data[13:]), 1<<30) // longer than any file that is read, and safe in a 32-bit int
	r := Record{Kind: Kind(data[4]), Height: binary.BigEndian.Uint64(data[5:]), Size: HeaderSize + int(length)}
	if r.Whole = r.Size <= len(data) && binary.BigEndian.Uint32(data[17:]) == crc32.Checksum(data[HeaderSize:r.Size], castagnoli); r.Whole {
		r.Body = data[HeaderSize:r.Size:r.Size]
	}
	return r
}

// All yields each record whose header is readable, with its offset.
func All(data []byte) iter.Seq2[int, Record] {
	return func(yield func(int, Record) bool) {
		for at := 0; at < len(data); {
			if r := Unframe(data[at:]); r.Size > 0 {
				if !yield(at, r) {
					return
				}
				at += r.Size
			} else if skip := bytes.Index(data[at+1:], []byte(magic)); skip >= 0 {
				at += 1 + skip
			} else {
				return
			}
		}
	}
}

// Contents is what a file still holds.
type Contents struct {
	Records []Record // the unbroken run at the start
	Size    int      // of those records
	// Reached is the greatest height that the file proves was once durable.
	// Each record is synced before the next is written, so only the last can
	// be unfinished; and a snapshot is synced before it gets its name.
	Reached uint64
}

func Scan(data []byte) (s Contents) {
	for at, r := range All(data) {
		if r.Whole && at == s.Size {
			s.Records, s.Size = append(s.Records, r), at+r.Size
		}
		if r.Whole || at+r.Size < len(data) || r.Kind == Snapshot {
			s.Reached = max(s.Reached, r.Height)
		}
	}
	return s
}

// Confirm makes the records that were read durable, for their writer may have died before its sync. If that
// failed, a second would cover nothing, so an appended last record is written again unless a note vouches for it.
func (s Contents) Confirm(d disk.Disk, name string, data []byte, noted bool) error {
	if len(s.Records) <= 1 || noted {
		return errors.Join(d.Sync(name), d.SyncDir())
	}
	file, err := d.Open(name)
	if err != nil {
		return err
	}
	at := s.Size - s.Records[len(s.Records)-1].Size
	return errors.Join(disk.Put(file, at, data[at:s.Size]), file.Close(), d.SyncDir())
}

// DecodeValue reads a file that is one record of the kind Value. Its height is a number that the owner keeps there.
func DecodeValue(data []byte, v codec.Value, mark *uint64) error {
	r := Unframe(data)
	if !r.Whole || r.Size != len(data) || r.Kind != Value {
		return errors.New("its checksum does not match")
	}
	*mark = r.Height
	return codec.Decode(r.Body, v)
}
