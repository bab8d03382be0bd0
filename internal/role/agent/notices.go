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

func noticeList(notices *[]trust.Notice) codec.Func {
	return func(c *codec.Coder) { codec.List(c, notices, 1<<20) }
}

// Notices implements feed.Store.
func (s *storage) Notices() []trust.Notice { return s.notices }

// SaveNotices implements feed.Store.
func (s *storage) SaveNotices(notices []trust.Notice) error {
	switch {
	case s.spareWhole:
		notices = withNotices(s.spare, notices)
	case s.noticesLost:
		return nil // the missing or damaged file is what keeps a restart from forgetting that
	}
	if err := store.Save(s.disk, noticesFile, noticeList(&notices)); err != nil {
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

func (a *Agent) loadNotices() error {
	var network uint64
	if store.LoadMarked(a.cfg.Disk, noticesCopyFile, noticeList(&a.storage.spare), &network) != nil || network != a.storage.networkMark() {
		a.storage.spare = nil
	}
	err := store.Load(a.cfg.Disk, noticesFile, noticeList(&a.storage.notices))
	switch missing := errors.Is(err, fs.ErrNotExist); {
	case err == nil:
		a.keepNotices()
		return nil
	case missing && a.keys.notices == 0 && len(a.storage.spare) == 0:
		return nil
	case missing:
		err = errors.New("the file of notices is missing")
	case !errors.Is(err, store.ErrDamaged):
		return fmt.Errorf("no traffic can pass without the stored notices: %w", err)
	}
	a.storage.notices, a.storage.noticesLost = nil, true
	a.storage.damage = errors.Join(a.storage.damage, err)
	a.env.Log().Warn("no traffic passes until the machine has caught up", "cause", err)
	return nil
}

// keepNotices follows a start that found the file whole.
func (a *Agent) keepNotices() {
	s := &a.storage
	if !bytes.Equal(codec.Encode(noticeList(&s.notices)), codec.Encode(noticeList(&s.spare))) {
		if err := s.copyNotices(); err != nil {
			a.diskFailed(err)
		}
	}
	// A head from before their signers were added would drop them.
	if s.spare = nil; len(s.notices) > 0 && a.head.Height() < a.keys.floor {
		s.spare, s.spareWhole, s.noticesLost = s.notices, true, true
	}
}

func (a *Agent) noticesMark() uint64 {
	digest := a.feed.Notices().Digest()
	return binary.BigEndian.Uint64(digest[:])
}

// markNotices records in the keyring which notices the machine holds.
func (a *Agent) markNotices() {
	if mark := a.noticesMark(); mark != a.keys.notices && !a.storage.noticesLost {
		a.keys.notices = mark
		_ = a.saveKeys() // it is tried again
	}
}

// awaitNotices holds traffic after notices were lost, until the machine has the
// same again, or has had a source for a while. A source sends its notices as soon
// as the two differ. But it may be the very machine that they blocked, so if there
// were any, others are asked too, and the source must be in touch with the log.
// Whatever it left out is then put back from the spare.
func (a *Agent) awaitNotices(since time.Duration) {
	if !a.storage.noticesLost {
		a.markNotices()
		return
	}
	a.doubt()
	source := a.noticeSource()
	a.env.After(upkeepDelay, func() {
		had, steady := a.keys.notices, source != nil && a.noticeSource() == source
		same := a.storage.spareWhole || had != 0 && had == a.noticesMark()
		if !a.caughtUp() || !same && (!steady || had != 0 && !a.inTouch(source, since)) {
			a.awaitNotices(since)
			return
		}
		a.feed.RestoreNotices(a.storage.spare)
		a.storage.spare, a.storage.spareWhole, a.storage.noticesLost = nil, false, false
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
