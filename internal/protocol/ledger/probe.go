package ledger

import (
	"time"

	"meshlock/internal/edge/kv"
)

const (
	// ProbeInterval is how often a server calls Probe.
	ProbeInterval = 4 * time.Second
	// probeRow is never there.
	probeRow table = '?'
)

// Probe makes a write that changes nothing, so that a disk which hangs or fails is found while the log is quiet.
func (l *Live) Probe() {
	var batch kv.Batch
	batch.Delete(probeRow.key())
	l.Disk.Put(&batch)
}
