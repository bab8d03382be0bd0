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

// A block's date is the coordinator's word, and a thief who holds that too could
// date its admissions before the cut-off. So a signer notes the blocks that reach
// it long after their dates, and takes no time as a cut-off that depends on them.
const lateAfter = 5 * time.Minute

// ErrLateBlocks means that a cut-off cannot be found from a time.
var ErrLateBlocks = errors.New("blocks dated before that time reached this signer only after it, so their dates may be false")

func lateKey(t time.Time) []byte {
	return binary.BigEndian.AppendUint64([]byte(latePrefix), uint64(max(t.Unix(), 0)/60))
}

// noteLate keeps the height of the first late block in each minute of the signer's own clock.
func (s *Signer) noteLate(applied []trust.Applied) {
	now := s.env.Now()
	i := slices.IndexFunc(applied, func(b trust.Applied) bool { return now.Sub(time.UnixMilli(int64(b.Header.Time))) > lateAfter })
	if i < 0 {
		return
	}
	if _, err := s.cfg.DB.Get(lateKey(now)); errors.Is(err, kv.ErrNotFound) {
		var batch kv.Batch
		batch.Set(lateKey(now), binary.BigEndian.AppendUint64(nil, applied[i].Header.Height))
		_ = s.write(&batch) // a failure ends the signer
	}
}

// checkDates refuses a height that was found from a time, if a block up to it came late and after that time.
func (s *Signer) checkDates(height uint64, t time.Time) error {
	first := height + 1
	err := s.cfg.DB.Scan(lateKey(t), kv.PrefixEnd([]byte(latePrefix)), func(_, row []byte) bool {
		if len(row) == 8 {
			first = binary.BigEndian.Uint64(row)
		}
		return false
	})
	if s.fatal(err) == nil && first <= height {
		return fmt.Errorf("%w: they begin at height %d; read `meshlock log` and give a height", ErrLateBlocks, first)
	}
	return err
}
