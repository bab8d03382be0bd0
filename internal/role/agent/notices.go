package agent

import (
	"errors"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
)

// noticesCheck is how often a machine that has lost its notices looks whether it has them again.
const noticesCheck = time.Second

func (a *Agent) loadNotices() error {
	a.noticeFile = noticeFile{view: &a.view, keys: a.keys, stored: func(held *trust.Notices) { a.tellDenied(held, true) }}
	damage, err := a.noticeFile.load(a.cfg.Disk, a.writer)
	a.damage = errors.Join(a.damage, damage)
	return err
}

// tellDenied shows the observer the revocations that are in force by notice.
func (a *Agent) tellDenied(notices *trust.Notices, stored bool) {
	tell := a.cfg.Observer.Denied
	if tell == nil {
		return
	}
	for _, id := range notices.Issuers() {
		for target := range slices.Chunk(notices.Blocked(a.head, id), 1) {
			tell(target, stored)
		}
	}
	for _, n := range notices.All() {
		if n.Kind == trust.NoticeApproved {
			tell(n.Targets, stored)
		}
	}
}

// awaitNotices holds traffic after notices were lost, until the machine has the
// same again, or has had a source for a while. A source sends its notices as soon
// as the two differ. But it may be the very machine that they blocked, so if there
// were any, others are asked too, and the source must be in touch with the log.
// Whatever it left out is then put back from the spare.
func (a *Agent) awaitNotices(since time.Duration) {
	file := &a.noticeFile
	if file.awaited == noneAwaited {
		file.mark()
		return
	}
	a.doubt()
	source := a.noticeSource()
	a.env.After(noticesCheck, func() {
		had, steady := a.keys.notices, source != nil && a.noticeSource() == source
		same := file.awaited == headLost || had != 0 && had == markOf(a.notices)
		if !a.caughtUp() || !same && (!steady || had != 0 && !a.inTouch(source, since)) {
			a.awaitNotices(since)
			return
		}
		a.feed.RestoreNotices(file.spare)
		file.recovered()
		a.reconsider()
	})
}

// noticeSource is any other machine for a root whose replicas are down.
func (a *Agent) noticeSource() node.Link {
	if source := a.relay.Source(); source != nil {
		return source
	}
	return a.feed.Oldest()
}

// inTouch reports whether the machine has all of a source's heads, and that source
// is a replica or the signers have been heard from since a time.
func (a *Agent) inTouch(source node.Link, since time.Duration) bool {
	return a.feed.Height(source) <= a.head.Height() && (a.head.Authority().Lists(source.Peer()) || a.feed.Age() < a.env.Uptime()-since)
}
