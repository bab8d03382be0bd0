package agent

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/role/agent/store"
)

const (
	noticesFile = "notices"
	// noticesCopyFile says who was blocked if the other file is lost, which no
	// source can be trusted to. Older programs do not keep it up, so it may lack some.
	noticesCopyFile = "notices-copy"
	// maxKeptNotices bounds those that stay in the file because the heads that settle them are not stored.
	maxKeptNotices = 4096
)

// A noticeFile keeps the view's notices on disk.
type noticeFile struct {
	view       *view
	keys       *keyFile
	file, copy *store.File
	// stored follows each good write.
	stored func(*trust.Notices)

	// written is what the file was last given, and held is the view's set as of the last good write.
	written []trust.Notice
	held    *trust.Notices
	// changedAt is the height at which the set last changed. Until that head is durable, the file
	// loses nothing, and it is stale if it therefore has more than the set.
	changedAt, durableAt uint64
	stale                bool

	// awaited says why the machine may have had notices before it started that it does not
	// enforce yet, and spare is what the disk still has of them. No traffic passes meanwhile.
	awaited awaitCause
	spare   []trust.Notice
}

type awaitCause uint8

const (
	noneAwaited awaitCause = iota
	fileLost               // their file is missing or damaged, so the spare may lack some
	headLost               // the head may be too old to accept them, and the spare is all of them
)

func noticeList(notices *[]trust.Notice) codec.Func {
	return func(c *codec.Coder) { codec.List(c, notices, 1<<20) }
}

// load returns what is wrong with the file, or else an error if it cannot be read.
func (n *noticeFile) load(d disk.Disk, w *store.Writer) (damage, err error) {
	n.file, n.copy, n.held = w.Add(n.prepare), w.Add(n.prepareCopy), new(trust.Notices)
	var copied []trust.Notice
	var network uint64
	if store.LoadMarked(d, noticesCopyFile, noticeList(&copied), &network) != nil || network != n.networkMark() {
		copied = nil
	}
	err = store.Load(d, noticesFile, noticeList(&n.written))
	switch missing := errors.Is(err, fs.ErrNotExist); {
	case err == nil:
		if n.held.Load(n.view.head, n.written); !bytes.Equal(codec.Encode(noticeList(&n.written)), codec.Encode(noticeList(&copied))) {
			n.copy.Save()
		}
		if len(n.written) > 0 && n.view.head.Height() < n.keys.floor {
			n.awaited, n.spare = headLost, n.written
		}
		return nil, nil
	case missing && n.keys.notices == 0 && len(copied) == 0:
		return nil, nil
	case missing:
		err = errors.New("the file of notices is missing")
	case !errors.Is(err, store.ErrDamaged):
		return nil, fmt.Errorf("no traffic can pass without the stored notices: %w", err)
	}
	n.written, n.awaited, n.spare = nil, fileLost, copied
	return err, nil
}

// networkMark goes on the copy, since an older program that joins another network leaves that behind.
func (n *noticeFile) networkMark() uint64 { return binary.BigEndian.Uint64(n.keys.network[:]) }

// Notices implements feed.Store.
func (n *noticeFile) Notices() []trust.Notice { return n.written }

// SaveNotices implements feed.Store. They are the view's.
func (n *noticeFile) SaveNotices([]trust.Notice) error {
	n.save()
	return nil
}

// save leaves a lost file as it is, for that is what keeps a restart from forgetting the loss.
func (n *noticeFile) save() {
	if n.changedAt = n.view.head.Height(); n.awaited != fileLost {
		n.file.Save()
	}
}

// recovered ends the wait for notices from before the start.
func (n *noticeFile) recovered() {
	n.awaited, n.spare = noneAwaited, nil
	n.save()
}

func (n *noticeFile) headStored(head *trust.State) {
	if n.durableAt = head.Height(); n.stale && n.durableAt >= n.changedAt && n.awaited == noneAwaited {
		n.file.Save()
	}
}

func (n *noticeFile) prepare() store.Write {
	set := n.view.notices.Clone()
	all := set.All()
	if n.durableAt < n.changedAt || n.awaited == headLost {
		all = withNotices(n.written, all)
		all = all[max(0, len(all)-set.Len()-max(len(n.spare), maxKeptNotices)):]
	}
	n.written, n.stale = all, len(all) > set.Len()
	return store.Write{Do: store.Replacement(noticesFile, noticeList(&all), 0), Done: func(err error) {
		if err == nil {
			n.held = set
			n.copy.Save()
			n.mark()
		}
	}}
}

func (n *noticeFile) prepareCopy() store.Write {
	return store.Write{Do: store.Replacement(noticesCopyFile, noticeList(&n.written), n.networkMark())}
}

// withNotices returns those of the earlier that are not current, and then the current.
func withNotices(earlier, current []trust.Notice) []trust.Notice {
	known := map[trust.Hash]bool{}
	for i := range current {
		known[current[i].ID()] = true
	}
	return append(slices.DeleteFunc(slices.Clone(earlier), func(n trust.Notice) bool { return known[n.ID()] }), current...)
}

func markOf(notices *trust.Notices) uint64 {
	digest := notices.Digest()
	return binary.BigEndian.Uint64(digest[:])
}

// mark records in the keyring which notices are durable. A start would take
// a mark without its file for their loss, and pass no traffic.
func (n *noticeFile) mark() {
	if n.awaited != noneAwaited {
		return
	}
	n.stored(n.held)
	if mark := markOf(n.held); mark != n.keys.notices {
		n.keys.notices = mark
		n.keys.file.Save()
	}
}
