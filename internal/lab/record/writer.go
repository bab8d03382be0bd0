package record

import (
	"bufio"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"sync"

	"meshlock/internal/core/trust"
)

const (
	eventsSuffix = ".jsonl"
	stepsSuffix  = ".steps"
)

// An Event is any of this package's types that Writer.Add takes.
type Event interface{ line() line }

// line is one line of an events file. Exactly one field is set.
type line struct {
	Run        *Run        `json:"run,omitempty"`
	Usage      *Usage      `json:"usage,omitempty"`
	Pulse      *Pulse      `json:"pulse,omitempty"`
	Machine    *Machine    `json:"machine,omitempty"`
	Start      *Start      `json:"start,omitempty"`
	Stop       *Stop       `json:"stop,omitempty"`
	Proof      *Proof      `json:"proof,omitempty"`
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
	Events int `json:"events"`
	Steps  int `json:"steps"`
	Hops   int `json:"hops"`
	// Heads and Denials are the tables that the steps index.
	Heads   []Head              `json:"heads"`
	Denials [][]trust.PublicKey `json:"denials,omitempty"`
}

func (e Run) line() line        { return line{Run: &e} }
func (e Usage) line() line      { return line{Usage: &e} }
func (e Pulse) line() line      { return line{Pulse: &e} }
func (e Machine) line() line    { return line{Machine: &e} }
func (e Start) line() line      { return line{Start: &e} }
func (e Stop) line() line       { return line{Stop: &e} }
func (e Proof) line() line      { return line{Proof: &e} }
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
	shards  [16]shard
	denials denialTable

	mu      sync.Mutex
	events  *os.File
	buffer  *bufio.Writer
	steps   *os.File
	hops    *os.File
	indexes map[Head]uint32
	totals  closed
	done    bool
	err     error
}

// Create starts the files dir/name.jsonl, dir/name.steps and dir/name.hops.
func Create(dir, name string) (*Writer, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	events, err := createNew(filepath.Join(dir, name+eventsSuffix))
	if err != nil {
		return nil, err
	}
	steps, err := createNew(filepath.Join(dir, name+stepsSuffix))
	if err != nil {
		return nil, errors.Join(err, events.Close())
	}
	hops, err := createNew(filepath.Join(dir, name+hopsSuffix))
	if err != nil {
		return nil, errors.Join(err, events.Close(), steps.Close())
	}
	return &Writer{
		events: events, buffer: bufio.NewWriterSize(events, 1<<16), steps: steps, hops: hops, indexes: map[Head]uint32{},
		denials: denialTable{byFirst: map[trust.PublicKey][]uint32{}},
	}, nil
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
		w.totals.Denials = w.denials.all()
		if w.err == nil {
			w.writeLine(json.Marshal(line{Closed: &w.totals}))
		}
		w.keep(errors.Join(w.buffer.Flush(), w.events.Close(), w.steps.Close(), w.hops.Close()))
	}
	return w.err
}
