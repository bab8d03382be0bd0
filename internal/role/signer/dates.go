package signer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
)

// A block's date is the coordinator's word, and a thief who holds that too could date its
// admissions before the cut-off. So a signer keeps its own record of when blocks came, and
// a cut-off that is given as a time covers only blocks that the signer held by then.
const (
	// lateAfter divides the work. Blocks that come later than this after their dates are
	// noted as late. So the others' dates are good to within it, and arrivals settle the rest.
	lateAfter = 5 * time.Minute
	// mostLead bounds how far a coordinator's clock can put a signer's forward.
	mostLead = 24 * time.Hour
)

// ErrLateBlocks means that a cut-off cannot be found from a time.
var ErrLateBlocks = errors.New("blocks dated before that time reached this signer only after it, so their dates may be false")

// A timekeeper records when vouches came, to find a cut-off from a time.
type timekeeper struct {
	*base
	lead   lead
	timing timing
}

// A lead is the furthest that the coordinator's clock has lately been ahead of the signer's.
// Arrivals are timed by the faster of the two, since a slow clock would hide backdating.
type lead struct {
	day              int64 // of uptime
	today, yesterday time.Duration
}

// note returns the greatest lead of at least the last day, and at most the last two.
func (l *lead) note(by, uptime time.Duration) time.Duration {
	if day := int64(uptime / mostLead); day == l.day+1 {
		*l = lead{day: day, yesterday: l.today}
	} else if day != l.day {
		*l = lead{day: day}
	}
	l.today = max(l.today, min(by, mostLead))
	return max(l.today, l.yesterday)
}

// heardTime takes the coordinator's word for the time, and returns the latest that it may be.
func (tk *timekeeper) heardTime(unixMilli uint64) time.Time {
	now := tk.env.Now()
	return now.Add(tk.lead.note(time.UnixMilli(int64(unixMilli)).Sub(now), tk.env.Uptime()))
}

func arrivalKey(height uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(arrivalPrefix), height)
}

// LastArrival returns the latest time at which a signer's store has noted a vouch, or zero. Its own clock was no later then.
func LastArrival(db kv.Reader) (last time.Time) {
	_ = db.Scan([]byte(arrivalPrefix), kv.PrefixEnd([]byte(arrivalPrefix)), func(_, row []byte) bool { // a start meets the fault itself
		if len(row) == 8 && int64(binary.BigEndian.Uint64(row)) > last.UnixMilli() {
			last = time.UnixMilli(int64(binary.BigEndian.Uint64(row)))
		}
		return true
	})
	return last
}

func lateKey(t time.Time) []byte {
	return binary.BigEndian.AppendUint64([]byte(latePrefix), uint64(max(t.Unix(), 0)/60))
}

// noteArrival records when blocks came. A cut-off bears only on vouches, so other blocks need no row.
func (tk *timekeeper) noteArrival(applied []trust.Applied) {
	if gap := tk.ledger.GapAt(tk.state().Height()); len(applied) == 0 && gap != nil {
		// Lost blocks come when the signer crosses them, and all have the date of the last.
		applied = make([]trust.Applied, 2)
		applied[0].Header, applied[1].Header = gap.Landing.Header, gap.Landing.Header
		applied[0].Header.Height = gap.After + 1
	} else if len(applied) == 0 {
		return
	}
	last := &applied[len(applied)-1].Header
	now := tk.heardTime(last.Time)
	tk.noteDate(last.Time, len(applied) == 1 && tk.voter.Ready())
	tk.noteLate(applied, now)
	if first := applied[0].Header.Height; tk.vouchedSince(first) {
		tk.timeVouches(first)
		var batch kv.Batch
		batch.Set(arrivalKey(last.Height), binary.BigEndian.AppendUint64(nil, uint64(max(now.UnixMilli(), 0))))
		tk.disk.Put(&batch) // a lost row only moves a cut-off back
	}
}

func (tk *timekeeper) vouchedSince(height uint64) bool {
	return slices.ContainsFunc(tk.state().Summary.Tallies, func(t trust.Tally) bool { return t.LastVouch >= height })
}

// noteLate keeps the height of the first late block in each minute.
func (tk *timekeeper) noteLate(applied []trust.Applied, now time.Time) {
	i := slices.IndexFunc(applied, func(b trust.Applied) bool { return now.Sub(time.UnixMilli(int64(b.Header.Time))) > lateAfter })
	if i < 0 {
		return
	}
	if _, err := tk.disk.Get(lateKey(now)); errors.Is(err, kv.ErrNotFound) {
		var batch kv.Batch
		batch.Set(lateKey(now), binary.BigEndian.AppendUint64(nil, applied[i].Header.Height))
		tk.disk.Put(&batch)
	}
}

// heldAt returns a height that the signer had reached before a time. It is at or after
// the last vouch that the signer has seen come by then, and before any that came later.
func (tk *timekeeper) heldAt(t time.Time) (uint64, error) {
	height, err := tk.ledger.HeightAt(t.Add(-lateAfter))
	if err == nil {
		err = tk.disk.Scan(arrivalKey(height+1), kv.PrefixEnd([]byte(arrivalPrefix)), func(key, row []byte) bool {
			held := len(key) == len(arrivalKey(0)) && len(row) == 8 && int64(binary.BigEndian.Uint64(row)) < t.UnixMilli()
			if held {
				height = binary.BigEndian.Uint64(key[len(arrivalPrefix):])
			}
			return held
		})
	}
	if err := tk.fatal(err); err != nil {
		return 0, err
	}
	if err := tk.checkDates(height, t); err != nil {
		return 0, err
	}
	return tk.timedBefore(height, t)
}

// checkDates refuses a height that was found from a time, if a block up to it came late and after that time.
func (tk *timekeeper) checkDates(height uint64, t time.Time) error {
	first := height + 1
	err := tk.disk.Scan(lateKey(t), kv.PrefixEnd([]byte(latePrefix)), func(_, row []byte) bool {
		if len(row) == 8 {
			first = binary.BigEndian.Uint64(row)
		}
		return false
	})
	if tk.fatal(err) == nil && first <= height {
		return lateFrom(first)
	}
	return err
}

func lateFrom(height uint64) error {
	return fmt.Errorf("%w: they begin at height %d; use a signer that was running then, or give a height below that", ErrLateBlocks, height)
}
