package record

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"meshlock/internal/core/trust"
)

// Record is a whole run but for its log, which ReadLog streams.
type Record struct {
	Runs        []Run // exactly one in a whole record
	Usages      []Usage
	Pulses      []Pulse
	Machines    []Machine
	Starts      []Start
	Stops       []Stop
	Proofs      []Proof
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
	// Denials lists the first eight bytes of the identities that each unsealed revocation shuts out.
	Denials [][]trust.PublicKey
	// Progress is indexed by machine.
	Progress []Progress
}

// Progress is one machine's steps and hops. Each list is in the order written.
type Progress struct {
	Adopted, Enforced, Sighted, Denied []Step
	Hops                               []Hop
}

// Any reports whether the machine took any step.
func (p *Progress) Any() bool { return len(p.Adopted)+len(p.Enforced)+len(p.Sighted)+len(p.Denied) > 0 }

// part is what one Writer wrote.
type part struct {
	lines []line
	*closed
	progress map[MachineID]*Progress
}

// Read reads the events and steps of every process.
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

func (p *part) read(path string) (err error) {
	if p.closed, err = p.readEvents(path); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	name := strings.TrimSuffix(path, eventsSuffix)
	p.progress = map[MachineID]*Progress{}
	if err := p.readSteps(name + stepsSuffix); err != nil {
		return err
	}
	return p.readHops(name + hopsSuffix)
}

func (p *part) readSteps(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if len(data) != p.Steps*stepBytes {
		return fmt.Errorf("%s has %d bytes, but %d steps were written", path, len(data), p.Steps)
	}
	for ; len(data) > 0; data = data[stepBytes:] {
		if err := p.addStep(decodeStep(data)); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

func (p *part) progressOf(machine MachineID) *Progress {
	if p.progress[machine] == nil {
		p.progress[machine] = new(Progress)
	}
	return p.progress[machine]
}

func (p *part) addStep(machine MachineID, step Step) error {
	progress := p.progressOf(machine)
	list, subjects := &progress.Enforced, len(p.Heads)
	switch {
	case step.Has(denial):
		list, subjects = &progress.Denied, len(p.Denials)
	case step.Has(evidence):
		list = &progress.Sighted
	case step.Has(Stored):
		list = &progress.Adopted
	}
	if int(step.Subject) >= subjects {
		return fmt.Errorf("machine %d has a step for %d, which is not in the table", machine, step.Subject)
	}
	*list = append(*list, step)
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
	renumbered := make([]uint32, len(p.Heads))
	for i, head := range p.Heads {
		if _, known := indexes[head]; !known {
			indexes[head] = uint32(len(r.Heads))
			r.Heads = append(r.Heads, head)
		}
		renumbered[i] = indexes[head]
	}
	denials := make([]uint32, len(p.Denials))
	for i, denial := range p.Denials {
		denials[i] = r.numberOf(denial)
	}
	for machine, progress := range p.progress {
		if short := int(machine) + 1 - len(r.Progress); short > 0 {
			r.Progress = append(r.Progress, make([]Progress, short)...)
		}
		if r.Progress[machine].Any() {
			return fmt.Errorf("the steps of machine %d are in two files", machine)
		}
		for _, steps := range [][]Step{progress.Adopted, progress.Enforced, progress.Sighted} {
			for i := range steps {
				steps[i].Subject = renumbered[steps[i].Subject]
			}
		}
		for i := range progress.Denied {
			progress.Denied[i].Subject = denials[progress.Denied[i].Subject]
		}
		for i := range progress.Hops {
			progress.Hops[i].Denial = denials[progress.Hops[i].Denial]
		}
		r.Progress[machine] = *progress
	}
	return nil
}

// numberOf adds a denial to the record's table, unless another process has had it too.
func (r *Record) numberOf(denial []trust.PublicKey) uint32 {
	number := slices.IndexFunc(r.Denials, func(known []trust.PublicKey) bool { return slices.Equal(known, denial) })
	if number < 0 {
		number, r.Denials = len(r.Denials), append(r.Denials, denial)
	}
	return uint32(number)
}

func (r *Record) add(l line) {
	appendIfSet(&r.Runs, l.Run)
	appendIfSet(&r.Usages, l.Usage)
	appendIfSet(&r.Pulses, l.Pulse)
	appendIfSet(&r.Machines, l.Machine)
	appendIfSet(&r.Starts, l.Start)
	appendIfSet(&r.Stops, l.Stop)
	appendIfSet(&r.Proofs, l.Proof)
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
