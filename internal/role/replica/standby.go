package replica

import (
	"slices"

	"meshlock/internal/protocol/wire"
)

// A signer that the log has yet to name dials the replicas and reports its health. The replica tells the
// current signers of it, so that they seal no addition after which too few signers would be running.

// noteStandby follows a report of health from a key that the log does not list.
func (l *links) noteStandby(c *conn) {
	if !slices.Contains(l.standby, c) {
		l.standby = append(l.standby[max(0, len(l.standby)+1-wire.MaxGuests):], c)
	}
}

// noteFollower hears only of those who may read the log, since the guard takes Follow out of a stranger's message.
func (c *conn) noteFollower(message wire.Message) {
	if m, is := message.(*wire.Have); is && m.Follow != 0 && !c.onLog {
		c.followsFrom = &m.SyncSummary
	}
}

// standbyKeys leaves out a signer of another network or branch, which could never vote.
func (l *links) standbyKeys() *wire.Standby {
	l.standby = slices.DeleteFunc(l.standby, func(c *conn) bool {
		return c.closed || c.role != roleStranger || l.r.ticks > c.heard+silentTicks
	})
	var m wire.Standby
	for _, c := range l.standby {
		if c.followsFrom != nil {
			own, err := l.r.ledger.HeadAt(c.followsFrom.Height)
			c.onLog, c.followsFrom = err == nil && [8]byte(own.Hash[:]) == c.followsFrom.Head, nil
		}
		if c.onLog {
			m.Keys = append(m.Keys, c.key)
		}
	}
	return &m
}
