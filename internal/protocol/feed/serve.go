package feed

import (
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/fetch"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// maxReplay is how far behind a machine is still sent blocks. Beyond it,
	// the pages that differ are fewer bytes.
	maxReplay = 256
	// maxBatchBytes is about the size of one answer to a Pull.
	maxBatchBytes = 512 << 10
	// maxUnread is the backlog at which a request gets an empty answer. It has room for the
	// answers to maxPipelined requests, which is the most that an honest node has under way.
	maxUnread    = 2 << 20
	maxPipelined = 3
	// smallGap is how far behind a node is answered without a turn.
	smallGap = 8
	// A machine with more than maxVisitorsServed visitors gives them proofs and the last few blocks, and nothing more.
	maxVisitorsServed = 32
	// maxTransfers bounds the large answers under way, and so their memory.
	// Other askers wait their turn, which costs nothing.
	maxTransfers = 64
	// A transfer ends after this long without a request, or sooner if others wait.
	transferTimeout        = 20 * time.Second
	crowdedTransferTimeout = 3 * time.Second
	// loadingPause is how often jumps that wait for the directory look again.
	loadingPause = 50 * time.Millisecond
)

// A server answers those that pull.
type server struct {
	*station
	revouchCache revouchCache
	changes      changeLog

	shelf                  fetch.Shelf
	shelfTimer             node.Timer
	lastBlocks, lastRoster lastOffer
	announced              map[trust.Hash]announced

	transfers, queue []*peer
	transferTimer    node.Timer
	// jumps wait for the directory, without a turn.
	jumps     []*peer
	jumpTimer node.Timer
	// blocklessUntil is when the tree has had time to bring others what this node last jumped to.
	blocklessUntil time.Duration
	// runs holds the answers to empty machines while transfers last, so
	// that a crowd of them shares one encoding.
	runs map[runName]wire.Frame
}

type runName struct {
	height uint64
	first  uint32
}

// A pageRequest is a PullManifest, PullPages or PullRun.
type pageRequest struct {
	first   uint32
	message wire.Message
}

// transfer is what one peer has asked of us.
type transfer struct {
	waiting *wire.Pull
	// resuming holds the next requests of one that was slow and lost its turn.
	resuming []*pageRequest
	serving  bool
	// leadsTo is the height that the transfer will bring it to.
	leadsTo  uint64
	activeAt time.Duration
	// pinned is the head whose pages it is fetching.
	pinned *trust.State
}

func (sv *server) onPull(p *peer, m *wire.Pull) {
	if p.Link.Backlog() > maxUnread {
		sv.send(p, wire.Encode(&wire.Blocks{Pulled: true}))
		return
	}
	p.Height = m.After
	m = sv.readable(p, m)
	sv.offerFront(p)
	if p.serving || p.pinned != nil {
		sv.endTransfer(p)
	}
	if at := slices.Index(sv.jumps, p); at >= 0 {
		sv.jumps, p.waiting = slices.Delete(sv.jumps, at, at+1), nil
	}
	if p.waiting == nil {
		if m.Mode != wire.PullCheckpoints && m.After+smallGap >= sv.State().Height() && sv.sendBlocks(p, m) {
			return
		}
		if sv.sendHeldBack(p, m) {
			return
		}
		if sv.tooBusyFor(p) {
			sv.send(p, wire.Encode(&wire.Blocks{Pulled: true}))
			return
		}
		sv.queue = append(sv.queue, p)
	}
	p.waiting = m
	sv.serveQueue()
}

func (sv *server) serveQueue() {
	for len(sv.queue) > 0 && len(sv.transfers) < maxTransfers {
		p := sv.queue[0]
		sv.queue[0], sv.queue = nil, sv.queue[1:]
		m := p.waiting
		if requests := p.resuming; requests != nil {
			p.resuming, p.serving, sv.transfers = nil, true, append(sv.transfers, p)
			for _, r := range requests {
				sv.servePages(p, r)
			}
			continue
		}
		if m == nil {
			continue // detached while it waited
		}
		p.transfer = transfer{serving: true, activeAt: sv.env.Uptime()}
		sv.transfers = append(sv.transfers, p)
		near := m.Mode == wire.PullBlocks || m.Mode != wire.PullCheckpoints && m.After > 0 && m.After+maxReplay >= sv.State().Height()
		switch {
		case near && sv.sendBlocks(p, m):
		case sv.revouchesLoading():
			sv.putOff(p, m)
		default:
			sv.sendCheckpoints(p, m)
		}
	}
	if len(sv.transfers) == 0 {
		sv.runs = nil
	} else if sv.transferTimer == nil {
		sv.transferTimer = sv.env.After(time.Second, sv.expireTransfers)
	}
}

func (sv *server) endTransfer(p *peer) {
	serving := p.serving
	sv.freeTurn(p)
	if serving {
		sv.serveQueue()
	}
}

// freeTurn also follows a manifest, since chunks are served without a turn.
func (sv *server) freeTurn(p *peer) {
	p.transfer = transfer{}
	sv.transfers = slices.DeleteFunc(sv.transfers, func(other *peer) bool { return other == p })
}

func (sv *server) expireTransfers() {
	sv.transferTimer = nil
	for _, p := range slices.Clone(sv.transfers) {
		idle := sv.env.Uptime() - p.activeAt
		if idle > transferTimeout || idle > crowdedTransferTimeout && len(sv.queue) > 0 && p.Link.Backlog() == 0 {
			// It loses its turn but not its head, so the pages that it has stay good.
			pinned, leadsTo := p.pinned, p.leadsTo
			sv.endTransfer(p)
			p.pinned, p.leadsTo = pinned, leadsTo
		}
	}
	sv.serveQueue()
}

// sendBlocks answers a Pull with blocks. It reports false if it has none and
// checkpoints would do.
func (sv *server) sendBlocks(p *peer, m *wire.Pull) bool {
	var blocks []trust.SealedBlock
	if m.After < sv.State().Height() {
		if blocks = sv.blocks(m.After); len(blocks) == 0 && m.Mode != wire.PullBlocks && !sv.othersHaveBlocks(m.After) {
			return false
		}
	}
	if m.Mode == wire.PullChunks && needsChunks(blocks) {
		if m.After == 0 { // a manifest ends with the first epoch, which may be below the machine's pin
			return false
		}
		sv.send(p, sv.offerBlocks(blocks))
		sv.freeTurn(p)
		return true
	}
	sv.sendPulled(p, blocks)
	return true
}

func (sv *server) sendPulled(p *peer, blocks []trust.SealedBlock) {
	if len(blocks) > 0 {
		p.Height = blocks[len(blocks)-1].Header.Height
		p.leadsTo = p.Height
	}
	sv.send(p, wire.Encode(&wire.Blocks{Blocks: withFewSeals(blocks), Pulled: true}))
}

// othersHaveBlocks reports whether a node is behind only by the last wave, while this one has just come from far behind. If it
// jumped too, it would have no blocks for the next, and one machine's jump would run through the fleet.
func (sv *server) othersHaveBlocks(after uint64) bool {
	return after > 0 && after+waveBlocks >= sv.State().Height() && sv.env.Uptime() < sv.blocklessUntil
}

// putOff takes back the turn that a jump has just been given, until the directory has loaded.
func (sv *server) putOff(p *peer, m *wire.Pull) {
	p.transfer, sv.transfers = transfer{waiting: m}, sv.transfers[:len(sv.transfers)-1]
	if sv.jumps = append(sv.jumps, p); sv.jumpTimer == nil {
		sv.jumpTimer = sv.env.After(loadingPause, sv.resumeJumps)
	}
}

func (sv *server) resumeJumps() {
	if sv.revouchesLoading() {
		sv.jumpTimer = sv.env.After(loadingPause, sv.resumeJumps)
		return
	}
	sv.queue, sv.jumps, sv.jumpTimer = append(sv.jumps, sv.queue...), nil, nil
	sv.serveQueue()
}

func (sv *server) sendCheckpoints(p *peer, m *wire.Pull) {
	p.pinned, p.leadsTo = sv.State(), sv.State().Height()
	answer := CheckpointsAfter(&p.pinned.Trail, m.After)
	var frames wire.Frame
	if !answer.More {
		frames = append(sv.revouchedFor(p), sv.changesFor(m)...)
	}
	sv.send(p, append(frames, wire.Encode(answer)...))
}

func (sv *server) servePages(p *peer, r *pageRequest) {
	if p.Link.Backlog() > maxUnread || p.pinned == nil || r.first >= p.pinned.Roster.Pages() || r.first%wire.PagesPerPull != 0 {
		sv.send(p, wire.Encode(&wire.Pages{}))
		return
	}
	if !p.serving {
		if p.resuming == nil {
			sv.queue = slices.Insert(sv.queue, 0, p)
		}
		if len(p.resuming) < maxPipelined {
			p.resuming = append(p.resuming, r)
		}
		sv.serveQueue()
		return
	}
	p.activeAt = sv.env.Uptime()
	switch table := p.pinned.Roster; m := r.message.(type) {
	case *wire.PullManifest:
		sv.send(p, sv.offerRoster(p.pinned))
		sv.endTransfer(p)
	case *wire.PullRun:
		sv.send(p, sv.wholeRun(p.pinned, m.First))
	case *wire.PullPages:
		sv.send(p, wire.Encode(differingPages(table, m)))
	}
}

func (sv *server) wholeRun(state *trust.State, first uint32) wire.Frame {
	name := runName{state.Height(), first}
	if sv.runs[name] == nil {
		if sv.runs == nil || len(sv.runs) >= maxTransfers {
			sv.runs = map[runName]wire.Frame{}
		}
		sv.runs[name] = wire.Encode(&wire.Run{Run: state.Roster.Run(first)})
	}
	return sv.runs[name]
}

func differingPages(table roster.Roster, m *wire.PullPages) *wire.Pages {
	pages := make([][]byte, min(wire.PagesPerPull, table.Pages()-m.First))
	for i := range pages {
		if index := m.First + uint32(i); i >= len(m.Held) || m.Held[i] != shortPageHash(table, index) {
			pages[i] = table.Page(index)
		}
	}
	return &wire.Pages{Pages: pages}
}

// CheckpointsAfter returns as many of a trail's checkpoints above a height as one message holds.
func CheckpointsAfter(trail *trust.Trail, after uint64) *wire.Checkpoints {
	return wire.CheckpointsAfter(trail, after)
}
