package agent

import (
	"errors"
	"io/fs"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent/store"
)

const (
	// A whole fleet may jump at once, as after a power cut. So a machine that sees no sign of a fork
	// waits for up to inquiryPace for each machine of the fleet, and at least about inquiryDelay.
	inquiryPace, inquiryDelay = 20 * time.Millisecond, time.Minute
	// maxInquiryPause is the most between two inquiries about a suspect anchor.
	maxInquiryPause = 10 * time.Minute
)

// An anchorKeeper stores the feed's anchor, and asks the replicas about it until the feed lets it go.
type anchorKeeper struct {
	agent *Agent
	file  *store.File
	// filed is what the file should hold.
	filed *trust.State
	timer node.Timer
	call  *client.Call
	// pause is the time before the next inquiry about a suspect anchor.
	pause time.Duration
}

// load reads the anchor of the last run. Without a readable one, the machine has only its head to go by.
func (k *anchorKeeper) load(a *Agent) {
	k.agent = a
	var err error
	if k.filed, err = store.LoadAnchor(a.cfg.Disk, a.verifier, a.keys.network, a.cfg.Pool); err != nil && !errors.Is(err, fs.ErrNotExist) {
		a.env.Log().Warn("the head from before the last jump is unreadable, so that jump stays unchecked", "error", err)
	}
	k.file = a.writer.Add(func() store.Write { return store.WriteAnchor(k.filed) })
}

// follow takes each new anchor, or nil, before the head that replaces it is enforced or stored.
// One that is not suspect shuts nobody out. It is written only if its first inquiry fails, so a jump seldom costs a second roster.
func (k *anchorKeeper) follow(anchor *feed.Anchor) {
	stop(&k.timer)
	k.call.Cancel()
	if k.pause = time.Second; anchor != nil {
		k.inquireLater()
	}
	if anchor != nil && (anchor.Suspect || anchor.State == k.filed) {
		k.store(anchor.State)
	} else {
		k.store(nil)
	}
}

func (k *anchorKeeper) store(head *trust.State) {
	if head != k.filed {
		k.filed = head
		k.file.Save()
	}
}

func (k *anchorKeeper) inquireLater() {
	a := k.agent
	if a.feed.Anchor().Suspect {
		later(a.env, &k.timer, k.pause, k.inquire)
		k.pause = min(2*k.pause, maxInquiryPause)
	} else {
		later(a.env, &k.timer, max(inquiryDelay, time.Duration(a.State().Summary.Machines)*inquiryPace), k.inquire)
	}
}

func (k *anchorKeeper) inquire() {
	a := k.agent
	if a.self.gone {
		return
	}
	k.call = a.client.Ask(func(uint64) wire.Message { return a.feed.Inquiry() }, func(wire.Message) bool { return false })
	k.timer = a.env.After(branchReportLasts, func() {
		k.call.Cancel()
		k.timer = nil
		k.store(a.feed.Anchor().State)
		k.inquireLater()
	})
}

// anchored keeps the gate in step. What only the last anchor refused is judged again at the next contact.
func (a *Agent) anchored(anchor *feed.Anchor) {
	a.anchor.follow(anchor)
	if a.left = nil; anchor != nil {
		a.left = anchor.State
	}
}
