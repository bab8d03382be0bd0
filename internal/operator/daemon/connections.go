package daemon

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/filter"
	"meshlock/internal/operator/control"
)

const (
	// The agent's own log takes so many refusals a second, and refusalBurst at once. One peer gets a tenth of each.
	refusalRate, refusalBurst, peersShare = 10, 100, 10
	// maxLimitedPeers bounds the peers whose shares are remembered.
	maxLimitedPeers = 1024
	// leftOutAfter is how long refusals that were left out are counted, before a line gives their number.
	leftOutAfter = 10 * time.Second
	// queuedConnections wait for the file. More are left out.
	queuedConnections = 8192
)

var verdictNames = map[filter.Verdict]string{filter.Accepted: "accepted", filter.Refused: "refused", filter.WouldRefuse: "would-refuse", filter.Ended: "reset"}

func connectionLine(c tunnel.Connection) slog.Record {
	line := slog.NewRecord(time.Now(), slog.LevelInfo, "connection", 0)
	line.Add("verdict", verdictNames[c.Verdict], "direction", [...]string{filter.Out: "outgoing", filter.In: "incoming"}[c.Caller],
		"peer", c.Peer.Name, "identity", c.Peer.Identity, "address", c.Peer.MeshAddress(), "protocol", c.Protocol.String())
	if c.Port != 0 || c.CallersPort != 0 {
		line.Add("port", c.Port, "source_port", c.CallersPort)
	}
	if rule := c.Rule(); rule != "" && c.Verdict == filter.Accepted {
		line.Add("rule", rule)
	}
	return line
}

// A connectionLog never holds up a packet. What it has no room for, it counts.
type connectionLog struct {
	refusals refusalLog
	// file is nil unless the settings name one.
	file *connectionFile
}

func newConnectionLog(log *slog.Logger, path string) *connectionLog {
	l := &connectionLog{refusals: refusalLog{log: log, all: rate.NewLimiter(refusalRate, refusalBurst), byPeer: map[uint32]*rate.Limiter{}}}
	if path != "" {
		l.file = &connectionFile{path: path}
		l.file.startWriter() // so that status names a bad path before any connection
	}
	return l
}

func (l *connectionLog) note(c tunnel.Connection) {
	if c.Verdict != filter.Accepted {
		l.refusals.note(c)
	}
	if l.file != nil {
		l.file.add(c)
	}
}

func (l *connectionLog) report(status *control.AgentStatus) {
	status.UnloggedRefusals = l.refusals.leftOut.Load()
	if l.file == nil {
		return
	}
	l.file.mu.Lock()
	defer l.file.mu.Unlock()
	status.UnloggedConnections = l.file.leftOut
	if l.file.err != nil {
		status.Troubles = append(status.Troubles, control.Trouble{Check: "connection log", Detail: "the log of connections cannot be written: " + l.file.err.Error(),
			Next: "make room, or give --connection-log a file that the agent may write; the package's service may write in /var/log/meshlock, if that is its user's"})
	}
}

// A refusalLog puts the connections that were not accepted in the agent's log, at a bounded rate. Its calls are in turn.
type refusalLog struct {
	log    *slog.Logger
	all    *rate.Limiter
	byPeer map[uint32]*rate.Limiter
	// untold are those of leftOut that no line has counted yet.
	leftOut, untold atomic.Uint64
}

func (l *refusalLog) note(c tunnel.Connection) {
	share := l.byPeer[c.Peer.Slot]
	if share == nil {
		if len(l.byPeer) == maxLimitedPeers {
			clear(l.byPeer)
		}
		share = rate.NewLimiter(refusalRate/peersShare, refusalBurst/peersShare)
		l.byPeer[c.Peer.Slot] = share
	}
	if share.Allow() && l.all.Allow() {
		if ctx := context.Background(); l.log.Enabled(ctx, slog.LevelInfo) {
			_ = l.log.Handler().Handle(ctx, connectionLine(c)) // there is nowhere else to say that it failed
		}
		return
	}
	l.leftOut.Add(1)
	if first := l.untold.Add(1) == 1; first {
		time.AfterFunc(leftOutAfter, func() { l.log.Info("refused connections were left out of the log", "connections", l.untold.Swap(0)) })
	}
}

// A connectionFile has a line for every connection. It is opened for each write, so it may be rotated by renaming.
type connectionFile struct {
	path string

	mu      sync.Mutex
	waiting []slog.Record
	// written is nil unless a writer runs, which closes it.
	written chan struct{}
	// untold are those of leftOut that no line has counted yet, and err is that of the last write.
	leftOut, untold uint64
	err             error
}

func (f *connectionFile) add(c tunnel.Connection) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.waiting) == queuedConnections {
		f.leftOut, f.untold = f.leftOut+1, f.untold+1
		return
	}
	f.waiting = append(f.waiting, connectionLine(c))
	f.startWriter()
}

func (f *connectionFile) startWriter() {
	if f.written == nil {
		f.written = make(chan struct{})
		go f.writeAll()
	}
}

func (f *connectionFile) writeAll() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for more := true; more; more = len(f.waiting) > 0 {
		lines, untold := f.waiting, f.untold
		f.waiting, f.untold = nil, 0
		f.mu.Unlock()
		err := appendLines(f.path, lines, untold)
		f.mu.Lock()
		if f.err = err; err != nil {
			f.leftOut, f.untold = f.leftOut+uint64(len(lines)), f.untold+untold+uint64(len(lines))
		}
	}
	close(f.written)
	f.written = nil
}

// appendLines takes back a write that was cut short, so that a full disk leaves no half of a line.
func appendLines(path string, lines []slog.Record, leftOut uint64) error {
	var text bytes.Buffer
	asJSON := slog.NewJSONHandler(&text, nil)
	for _, line := range lines {
		_ = asJSON.Handle(context.Background(), line) // a buffer takes everything
	}
	if leftOut > 0 {
		slog.New(asJSON).Warn("connections were left out of the log", "connections", leftOut)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	written, err := file.Write(text.Bytes())
	if end, unknown := file.Seek(0, io.SeekCurrent); err != nil && written > 0 && unknown == nil {
		_ = file.Truncate(end - int64(written))
	}
	return errors.Join(err, file.Close())
}

// drain gives the lines that wait a moment to be written. The file may be nil.
func (f *connectionFile) drain() {
	if f == nil {
		return
	}
	f.mu.Lock()
	written := f.written
	f.mu.Unlock()
	if written != nil {
		select {
		case <-written:
		case <-time.After(drainLimit):
		}
	}
}
