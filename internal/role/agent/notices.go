package agent

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/role/agent/store"
)

// noticesCopyFile says who was blocked if the other file is lost, which no
// source can be trusted to. Older programs do not keep it up, so it may lack some.
const noticesCopyFile = "notices-copy"

// awaitedNotices are those that the machine had before it started, and has yet to
// enforce again. No traffic passes while there may be any. The zero value is none.
type awaitedNotices struct {
	cause awaitCause
	// spare is what the disk still has of them.
	spare []trust.Notice
}

type awaitCause uint8

const (
	noneAwaited awaitCause = iota
	fileLost               // their file is missing or damaged, so the spare may lack some
	headLost               // the head may be too old to accept them, and the spare is all of them
)

func (w *awaitedNotices) pending() bool { return w.cause != noneAwaited }

func noticeList(notices *[]trust.Notice) codec.Func {
	return func(c *codec.Coder) { codec.List(c, notices, 1<<20) }
}

// Notices implements feed.Store.
func (s *storage) Notices() []trust.Notice { return s.notices }

// SaveNotices implements feed.Store.
func (s *storage) SaveNotices(notices []trust.Notice) error {
	switch s.awaited.cause {
	case headLost:
		notices = withNotices(s.awaited.spare, notices)
	case fileLost:
		return nil // the missing or damaged file is what keeps a restart from forgetting that
	}
	err := store.Save(s.disk, noticesFile, noticeList(&notices))
	if s.noticesUnsaved = err != nil; err != nil {
		return err
	}
	s.notices = notices
	return s.copyNotices()
}

func withNotices(held, more []trust.Notice) []trust.Notice {
	known := map[string]bool{}
	return slices.DeleteFunc(slices.Concat(held, more), func(n trust.Notice) bool {
		encoded := string(codec.Encode(&n))
		repeated := known[encoded]
		known[encoded] = true
		return repeated
	})
}

// copyNotices marks the copy with the network, since an older program that joins another leaves it behind.
func (s *storage) copyNotices() error {
	return store.SaveMarked(s.disk, noticesCopyFile, noticeList(&s.notices), s.networkMark())
}

func (s *storage) networkMark() uint64 { return binary.BigEndian.Uint64(s.State().Network[:]) }

// loadCopy returns nothing of a copy that is damaged or another network's.
func (s *storage) loadCopy() (copied []trust.Notice) {
	var network uint64
	if store.LoadMarked(s.disk, noticesCopyFile, noticeList(&copied), &network) != nil || network != s.networkMark() {
		return nil
	}
	return copied
}

func (a *Agent) loadNotices() error {
	copied := a.storage.loadCopy()
	err := store.Load(a.cfg.Disk, noticesFile, noticeList(&a.storage.notices))
	switch missing := errors.Is(err, fs.ErrNotExist); {
	case err == nil:
		a.keepNotices(copied)
		return nil
	case missing && a.keys.notices == 0 && len(copied) == 0:
		return nil
	case missing:
		err = errors.New("the file of notices is missing")
	case !errors.Is(err, store.ErrDamaged):
		return fmt.Errorf("no traffic can pass without the stored notices: %w", err)
	}
	a.storage.notices, a.storage.awaited = nil, awaitedNotices{fileLost, copied}
	a.storage.damage = errors.Join(a.storage.damage, err)
	a.env.Log().Warn("no traffic passes until the machine has caught up", "cause", err)
	return nil
}

// keepNotices follows a start that found the file whole.
func (a *Agent) keepNotices(copied []trust.Notice) {
	s := &a.storage
	if !bytes.Equal(codec.Encode(noticeList(&s.notices)), codec.Encode(noticeList(&copied))) {
		if err := s.copyNotices(); err != nil {
			a.diskFailed(err)
		}
	}
	// A head from before their signers were added would drop them.
	if len(s.notices) > 0 && a.head.Height() < a.keys.floor {
		s.awaited = awaitedNotices{headLost, s.notices}
	}
}

func (a *Agent) noticesMark() uint64 {
	digest := a.feed.Notices().Digest()
	return binary.BigEndian.Uint64(digest[:])
}

// markNotices records in the keyring which notices the machine holds, once they are
// durable. A start would take a mark without its file for their loss, and pass no traffic.
func (a *Agent) markNotices() {
	stored := !a.storage.awaited.pending() && !a.storage.noticesUnsaved
	a.tellDenied(stored)
	if mark := a.noticesMark(); mark != a.keys.notices && stored {
		a.keys.notices = mark
		_ = a.saveKeys() // it is tried again
	}
}

// tellDenied shows the observer the revocations that are in force by notice.
func (a *Agent) tellDenied(stored bool) {
	tell, notices := a.cfg.Observer.Denied, a.feed.Notices()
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
	if !a.storage.awaited.pending() {
		a.markNotices()
		return
	}
	a.doubt()
	source := a.noticeSource()
	a.env.After(upkeepDelay, func() {
		had, steady := a.keys.notices, source != nil && a.noticeSource() == source
		same := a.storage.awaited.cause == headLost || had != 0 && had == a.noticesMark()
		if !a.caughtUp() || !same && (!steady || had != 0 && !a.inTouch(source, since)) {
			a.awaitNotices(since)
			return
		}
		a.feed.RestoreNotices(a.storage.awaited.spare)
		a.storage.awaited = awaitedNotices{}
		if err := a.saveEvidence(); err != nil {
			a.diskFailed(err)
		}
		a.markNotices()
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
