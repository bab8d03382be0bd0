package record

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"
)

// MaxMachineID bounds the tables that are indexed by machine.
const MaxMachineID = 1 << 24

// Record is a whole run but for its log, which ReadLog streams.
type Record struct {
	Runs        []Run // exactly one in a whole record
	Usages      []Usage
	Machines    []Machine
	Starts      []Start
	Stops       []Stop
	Locks       []Lock
	Alarms      []Alarm
	Submissions []Submission
	Receipts    []Receipt
	Exchanges   []Exchange
	Deliveries  []Delivery
	Intrusions  []Intrusion
	Faults      []Fault
	// Heads lists the distinct heads that machines held.
	Heads []Head
	// Adoptions is indexed by machine. Each list is in the order written.
	Adoptions [][]Adoption
}

// Adoption is one call of Writer.Adopt.
type Adoption struct {
	At Time
	// Head indexes Record.Heads.
	Head uint32
}

// part is what one Writer wrote.
type part struct {
	lines     []line
	heads     []Head
	adoptions map[MachineID][]Adoption
}

// Read reads the events and heads of every process.
func Read(dir string) (*Record, error) {
	paths, err := filesEnding(dir, eventsSuffix)
	if err != nil {
		return nil, err
	}
	parts := make([]part, len(paths))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, path := range paths {
		group.Go(func() error { return parts[i].read(path) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	record, indexes := new(Record), map[Head]uint32{}
	for i := range parts {
		if err := record.merge(&parts[i], indexes); err != nil {
			return nil, fmt.Errorf("%s: %w", paths[i], err)
		}
		parts[i] = part{}
	}
	if len(record.Runs) != 1 {
		return nil, fmt.Errorf("%s describes %d runs: want one", dir, len(record.Runs))
	}
	return record, nil
}

func filesEnding(dir, suffix string) ([]string, error) {
	entries, err := os.ReadDir(dir)
	var paths []string
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), suffix) {
			paths = append(paths, filepath.Join(dir, entry.Name()))
		}
	}
	return paths, err
}

func (p *part) read(path string) error {
	totals, err := p.readEvents(path)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	p.heads = totals.Heads
	path = strings.TrimSuffix(path, eventsSuffix) + headsSuffix
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if len(data) != totals.Adoptions*adoptionBytes {
		return fmt.Errorf("%s has %d bytes, but %d adoptions were written", path, len(data), totals.Adoptions)
	}
	p.adoptions = map[MachineID][]Adoption{}
	for ; len(data) > 0; data = data[adoptionBytes:] {
		machine := binary.LittleEndian.Uint32(data)
		adoption := Adoption{Head: binary.LittleEndian.Uint32(data[4:]), At: Time(binary.LittleEndian.Uint64(data[8:]))}
		if machine >= MaxMachineID || int(adoption.Head) >= len(p.heads) {
			return fmt.Errorf("%s: machine %d or head %d is out of range", path, machine, adoption.Head)
		}
		p.adoptions[machine] = append(p.adoptions[machine], adoption)
	}
	return nil
}

func (p *part) readEvents(path string) (*closed, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decoder := json.NewDecoder(bufio.NewReaderSize(file, 1<<16))
	decoder.DisallowUnknownFields()
	for {
		var next line
		switch err := decoder.Decode(&next); {
		case errors.Is(err, io.EOF):
			return nil, errors.New("the file is cut short: its process did not finish")
		case err != nil:
			return nil, fmt.Errorf("line %d: %w", len(p.lines)+1, err)
		case next.Closed == nil:
			p.lines = append(p.lines, next)
		case next.Closed.Events != len(p.lines) || decoder.More():
			return nil, fmt.Errorf("%d events were written, but the file holds another number", next.Closed.Events)
		default:
			return next.Closed, nil
		}
	}
}

func (r *Record) merge(p *part, indexes map[Head]uint32) error {
	for _, l := range p.lines {
		r.add(l)
	}
	renumbered := make([]uint32, len(p.heads))
	for i, head := range p.heads {
		if _, known := indexes[head]; !known {
			indexes[head] = uint32(len(r.Heads))
			r.Heads = append(r.Heads, head)
		}
		renumbered[i] = indexes[head]
	}
	for machine, adoptions := range p.adoptions {
		if short := int(machine) + 1 - len(r.Adoptions); short > 0 {
			r.Adoptions = append(r.Adoptions, make([][]Adoption, short)...)
		}
		if r.Adoptions[machine] != nil {
			return fmt.Errorf("the heads of machine %d are in two files", machine)
		}
		for i := range adoptions {
			adoptions[i].Head = renumbered[adoptions[i].Head]
		}
		r.Adoptions[machine] = adoptions
	}
	return nil
}

func (r *Record) add(l line) {
	appendIfSet(&r.Runs, l.Run)
	appendIfSet(&r.Usages, l.Usage)
	appendIfSet(&r.Machines, l.Machine)
	appendIfSet(&r.Starts, l.Start)
	appendIfSet(&r.Stops, l.Stop)
	appendIfSet(&r.Locks, l.Lock)
	appendIfSet(&r.Alarms, l.Alarm)
	appendIfSet(&r.Submissions, l.Submission)
	appendIfSet(&r.Receipts, l.Receipt)
	appendIfSet(&r.Exchanges, l.Exchange)
	appendIfSet(&r.Deliveries, l.Delivery)
	appendIfSet(&r.Intrusions, l.Intrusion)
	appendIfSet(&r.Faults, l.Fault)
}

func appendIfSet[T any](list *[]T, event *T) {
	if event != nil {
		*list = append(*list, *event)
	}
}
