package servers

import (
	"context"
	"time"

	"meshlock/internal/lab/child"
	"meshlock/internal/lab/remote"
	"meshlock/internal/operator/control"
)

// sampleEvery bounds what goes uncounted when a replica is killed.
const sampleEvery = 250 * time.Millisecond

// A meter adds up a replica's counters, which start from zero in each life.
type meter struct {
	usage    Usage
	lastCPU  time.Duration
	lastSent uint64
}

func (m *meter) newProcess() { m.lastCPU, m.lastSent = 0, 0 }

func (m *meter) readProcess(process *child.Process) {
	now := process.Usage()
	m.usage.Add(Usage{CPU: max(0, now.CPU-m.lastCPU), PeakRSS: now.PeakRSS})
	m.lastCPU = now.CPU
}

func (m *meter) readLinks(links control.Links) {
	if links.SentBytes < m.lastSent {
		m.lastSent = 0 // the role has restarted inside its process
	}
	m.usage.Add(Usage{SentBytes: links.SentBytes - m.lastSent, Connections: links.Open})
	m.lastSent = links.SentBytes
}

func (s *server) watchUsage() {
	for remote.Sleep(s.host.session.Context(), sampleEvery) {
		s.sample()
	}
}

func (s *server) sample() {
	s.mu.Lock()
	process := s.process
	s.mu.Unlock()
	ctx, cancel := context.WithTimeout(s.host.session.Context(), sampleEvery)
	defer cancel()
	status, err := s.control.Status(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	if process == nil || process != s.process {
		return
	}
	s.meter.readProcess(process)
	if err == nil {
		s.meter.readLinks(status.Links)
	}
}

// takeUsage returns what has been used since it was last called.
func (s *server) takeUsage() (usage Usage) {
	s.sample()
	s.mu.Lock()
	defer s.mu.Unlock()
	usage, s.meter.usage = s.meter.usage, Usage{}
	return usage
}
