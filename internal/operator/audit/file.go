package audit

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/stamp"
	"meshlock/internal/core/trust"
)

// An exported log is this line and then records, each a varint length and that
// many bytes: the genesis checkpoint, lists of stamps that end with an empty list,
// the sealed blocks in order with GapRecords for any that are lost, and an empty
// record that shows the file to be whole.
const (
	magic = "meshlock log 2\n"
	// firstMagic begins the files of releases up to 0.8.0, which have no lists of stamps.
	firstMagic = "meshlock log 1\n"
	maxRecord  = trust.MaxBody + 16<<10
)

// A Writer writes an exported log.
type Writer struct{ out *bufio.Writer }

// NewWriter starts a file with the encoded genesis checkpoint and the signers' stamps.
func NewWriter(out io.Writer, genesis []byte, stamps ...stamp.Stamp) *Writer {
	w := &Writer{bufio.NewWriterSize(out, 1<<20)}
	_, _ = w.out.WriteString(magic) // Close reports the first error
	w.Add(genesis)
	for list := range slices.Chunk(stamp.List(stamps), stamp.MaxList) {
		w.Add(codec.Encode(&list))
	}
	w.Add(codec.Encode(new(stamp.List)))
	return w
}

// Add appends an encoded sealed block, or one of GapRecords.
func (w *Writer) Add(block []byte) {
	_, _ = w.out.Write(binary.AppendUvarint(nil, uint64(len(block))))
	_, _ = w.out.Write(block)
}

// Close ends the file.
func (w *Writer) Close() error {
	w.Add(nil)
	return w.out.Flush()
}

var errCutShort = errors.New("the file is cut short")

// ErrNotALog reports a file of another kind.
var ErrNotALog = errors.New("not an exported meshlock log")

type reader struct {
	in        *bufio.Reader
	hasStamps bool
}

func newReader(in io.Reader) (reader, error) {
	r := reader{in: bufio.NewReaderSize(in, 1<<20)}
	line := make([]byte, len(magic))
	if _, err := io.ReadFull(r.in, line); err != nil || string(line) != magic && string(line) != firstMagic {
		return r, ErrNotALog
	}
	r.hasStamps = string(line) == magic
	return r, nil
}

// next reads one record into value. It returns 0 at the end of a whole file.
func (r reader) next(value codec.Value) (size int, err error) {
	length, err := binary.ReadUvarint(r.in)
	if err == nil && length > maxRecord {
		return 0, fmt.Errorf("a record of %d bytes is over the limit of %d", length, maxRecord)
	}
	var record []byte
	if err == nil {
		record = make([]byte, length)
		_, err = io.ReadFull(r.in, record)
	}
	switch {
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		return 0, errCutShort
	case err != nil:
		return 0, err
	case length > 0:
		return len(record), codec.Decode(record, value)
	}
	if _, err := r.in.ReadByte(); err == nil {
		return 0, errors.New("there is data after the end of the log")
	}
	return 0, nil
}

// atPiece reports whether the next record is part of a gap.
func (r reader) atPiece() bool {
	start, _ := r.in.Peek(binary.MaxVarintLen32 + 1) // next reports what is wrong
	length, size := binary.Uvarint(start)
	return length > 0 && size > 0 && size < len(start) && start[size] == 0
}

const (
	segmentBlocks = 256
	segmentBytes  = 4 << 20
	// maxUnsealedBytes is more than one message of the feed can leave unsealed.
	maxUnsealedBytes = 32 << 20
)

// segment reads the next run of blocks, ending in one with a seal or at a gap.
func (r reader) segment() (blocks []trust.SealedBlock, last bool, err error) {
	for total := 0; total <= maxUnsealedBytes; {
		if r.atPiece() {
			return blocks, false, nil
		}
		var block trust.SealedBlock
		size, err := r.next(&block)
		if err != nil || size == 0 {
			return blocks, true, err
		}
		blocks, total = append(blocks, block), total+size
		if !block.Seal.Empty() && (len(blocks) >= segmentBlocks || total >= segmentBytes) {
			return blocks, false, nil
		}
	}
	return nil, true, errors.New("too many blocks in a row have no seal")
}
