package record

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"sync"
)

const (
	eventsSuffix = ".jsonl"
	headsSuffix  = ".heads"

	// adoptionBytes holds a machine, the index of a head, and a time.
	adoptionBytes = 4 + 4 + 8
	shardBytes    = 1024 * adoptionBytes
)

// An Event is any of this package's types that Writer.Add takes.
type Event interface{ line() line }

// line is one line of an events file. Exactly one field is set.
type line struct {
	Run        *Run        `json:"run,omitempty"`
	Usage      *Usage      `json:"usage,omitempty"`
	Machine    *Machine    `json:"machine,omitempty"`
	Start      *Start      `json:"start,omitempty"`
	Stop       *Stop       `json:"stop,omitempty"`
	Lock       *Lock       `json:"lock,omitempty"`
	Alarm      *Alarm      `json:"alarm,omitempty"`
	Submission *Submission `json:"submission,omitempty"`
	Receipt    *Receipt    `json:"receipt,omitempty"`
	Exchange   *Exchange   `json:"exchange,omitempty"`
	Delivery   *Delivery   `json:"delivery,omitempty"`
	Intrusion  *Intrusion  `json:"intrusion,omitempty"`
	Fault      *Fault      `json:"fault,omitempty"`
	Closed     *closed     `json:"closed,omitempty"`
}

// closed is the last line of an events file. It shows that nothing is missing.
type closed struct {
	Events    int `json:"events"`
	Adoptions int `json:"adoptions"`
	// Heads is the table that the adoptions index.
	Heads []Head `json:"heads"`
}

func (e Run) line() line        { return line{Run: &e} }
func (e Usage) line() line      { return line{Usage: &e} }
func (e Machine) line() line    { return line{Machine: &e} }
func (e Start) line() line      { return line{Start: &e} }
func (e Stop) line() line       { return line{Stop: &e} }
func (e Lock) line() line       { return line{Lock: &e} }
func (e Alarm) line() line      { return line{Alarm: &e} }
func (e Submission) line() line { return line{Submission: &e} }
func (e Receipt) line() line    { return line{Receipt: &e} }
func (e Exchange) line() line   { return line{Exchange: &e} }
func (e Delivery) line() line   { return line{Delivery: &e} }
func (e Intrusion) line() line  { return line{Intrusion: &e} }
func (e Fault) line() line      { return line{Fault: &e} }

// A Writer writes one process's part of the record. It is safe for concurrent
// use. Close reports the first error; what comes after Close is dropped.
type Writer struct {
	shards [16]shard

	mu      sync.Mutex
	events  *os.File
	buffer  *bufio.Writer
	heads   *os.File
	indexes map[Head]uint32
	totals  closed
	done    bool
	err     error
}

// A shard buffers the adoptions of some machines, in order, so that thousands
// of machines that adopt one head at once do not queue for one lock.
type shard struct {
	mu        sync.Mutex
	buffer    []byte
	last      Head
	lastIndex uint32
	hasLast   bool
}

// Create starts the files dir/name.jsonl and dir/name.heads.
func Create(dir, name string) (*Writer, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	events, err := createNew(filepath.Join(dir, name+eventsSuffix))
	if err != nil {
		return nil, err
	}
	heads, err := createNew(filepath.Join(dir, name+headsSuffix))
	if err != nil {
		return nil, errors.Join(err, events.Close())
	}
	return &Writer{events: events, buffer: bufio.NewWriterSize(events, 1<<16), heads: heads, indexes: map[Head]uint32{}}, nil
}

func createNew(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
}

// Add records an event.
func (w *Writer) Add(event Event) {
	data, err := json.Marshal(event.line())
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.done {
		w.totals.Events++
		w.writeLine(data, err)
	}
}

func (w *Writer) writeLine(data []byte, err error) {
	if err == nil {
		_, err = w.buffer.Write(append(data, '\n'))
	}
	w.keep(err)
}

func (w *Writer) keep(err error) {
	if w.err == nil {
		w.err = err
	}
}

// Adopt records that a machine has verified, enforced and stored a head, or has
// found it on its disk at a start. All of one machine's heads go to one Writer.
func (w *Writer) Adopt(machine MachineID, at Time, head Head) {
	s := &w.shards[machine%uint32(len(w.shards))]
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.hasLast || s.last != head {
		s.last, s.lastIndex, s.hasLast = head, w.indexOf(head), true
	}
	s.buffer = binary.LittleEndian.AppendUint32(s.buffer, machine)
	s.buffer = binary.LittleEndian.AppendUint32(s.buffer, s.lastIndex)
	s.buffer = binary.LittleEndian.AppendUint64(s.buffer, uint64(at))
	if len(s.buffer) >= shardBytes {
		w.flush(s)
	}
}

func (w *Writer) indexOf(head Head) uint32 {
	w.mu.Lock()
	defer w.mu.Unlock()
	index, known := w.indexes[head]
	if !known {
		index = uint32(len(w.totals.Heads))
		w.indexes[head] = index
		w.totals.Heads = append(w.totals.Heads, head)
	}
	return index
}

func (w *Writer) flush(s *shard) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.done {
		_, err := w.heads.Write(s.buffer)
		w.keep(err)
		w.totals.Adoptions += len(s.buffer) / adoptionBytes
	}
	s.buffer = s.buffer[:0]
}

// Close completes the files. Read refuses a record whose writer was not closed.
func (w *Writer) Close() error {
	for i := range w.shards {
		s := &w.shards[i]
		s.mu.Lock()
		w.flush(s)
		s.mu.Unlock()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.done {
		w.done = true
		if w.err == nil {
			w.writeLine(json.Marshal(line{Closed: &w.totals}))
		}
		w.keep(errors.Join(w.buffer.Flush(), w.events.Close(), w.heads.Close()))
	}
	return w.err
}
