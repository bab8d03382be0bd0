package host

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/edge/sockets"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/node"
)

// SendProbe implements node.Env.
func (h *Host) SendProbe(to netip.AddrPort, probe []byte) { h.SendProbes([]netip.AddrPort{to}, probe) }

// SendProbes implements node.Env. What a full socket does not take at once is left to another goroutine.
func (h *Host) SendProbes(to []netip.AddrPort, probe []byte) {
	socket := h.probeSocket()
	if socket == nil || len(probe) > node.MaxProbe {
		return
	}
	if h.probesOut.Load() == 0 {
		done := sockets.TrySend(socket, probe, to)
		h.sent.Add(uint64(done * len(probe)))
		to = to[done:]
	}
	if len(to) == 0 || h.probesOut.Load() >= maxProbes {
		return
	}
	h.probesOut.Add(1)
	rest, datagram := slices.Clone(to), slices.Clone(probe)
	spawn(func() {
		for _, address := range rest {
			n, _ := socket.WriteToUDPAddrPort(datagram, address) // a probe may be lost
			h.sent.Add(uint64(max(n, 0)))
		}
		h.probesOut.Add(-1)
	})
}

// probeSocket opens one on first use for a Host that has no listener.
func (h *Host) probeSocket() sockets.PacketConn {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.err != nil {
		return nil
	}
	if h.probes == nil {
		socket, err := h.config.Network.ListenPacket(netip.AddrPortFrom(h.config.Source, 0))
		if err != nil {
			h.Log().Debug("cannot open a socket for probes", "error", err)
			return nil
		}
		h.probes = socket
		if h.onProbe != nil {
			go h.readProbes()
		}
	}
	return h.probes
}

// AcceptProbes implements node.Env.
func (h *Host) AcceptProbes(f func(from netip.AddrPort, probe []byte)) {
	if h.onProbe == nil && h.probes != nil {
		go h.readProbes()
	}
	h.onProbe = f
}

func (h *Host) readProbes() {
	buffer := make([]byte, node.MaxProbe+1)
	for {
		n, from, err := h.probes.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) || h.ended.Load() {
			return
		}
		if err != nil {
			time.Sleep(10 * time.Millisecond)
			continue
		}
		h.takeProbes(buffer, n, from)
	}
}

// takeProbes queues one datagram and those that wait behind it, and only then runs the loop. So work that the first posts covers them all.
func (h *Host) takeProbes(buffer []byte, size int, from netip.AddrPort) {
	const mostAtOnce = 64
	var room [4]*datagram
	burst := room[:0]
	for read, more := 1, true; more; read++ {
		h.received.Add(uint64(size))
		if size <= node.MaxProbe {
			burst = append(burst, &datagram{from: sockets.Unmap(from), data: slices.Clone(buffer[:size])})
		}
		if read == mostAtOnce {
			break
		}
		size, from, more = sockets.TryReceive(h.probes, buffer)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.borrowLoopLocked() {
		defer h.runBorrowedLocked()
	}
	for _, d := range burst {
		queue := &h.arrived
		if lane.TypeOf(d.data) == lane.Call {
			queue = &h.last
		} else if h.firstTag != nil && bytes.HasPrefix(d.data, h.firstTag) {
			queue = &h.first
		}
		if queue.datagrams < maxProbes {
			h.addLocked(queue, event{datagram: d})
		}
	}
}

type datagram struct {
	from netip.AddrPort
	data []byte
}

// PreferProbes implements node.Env.
func (h *Host) PreferProbes(tag []byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.firstTag = tag
}
