package daemon

import (
	"encoding/binary"
	"net/netip"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/filter"
)

// A streamsFile hands the UDP flows of an agent that stops to its next start, whose filter would otherwise take their answers for calls.
// Without it, answers pass again once the caller has sent, so failures are ignored. It lasts as long as the host's sockets.
type streamsFile string

type streamRecord struct {
	Peer   [4]byte
	Ports  [2]uint16
	Called [2]bool
	First  filter.Direction
	// Used is the host's uptime at the last packet.
	Used time.Duration
}

func hostUptime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // Linux has that clock
	return time.Duration(now.Nano())
}

func (path streamsFile) save(streams []tunnel.Stream) {
	if len(streams) == 0 {
		return
	}
	records, now := make([]streamRecord, len(streams)), hostUptime()
	for i, s := range streams {
		records[i] = streamRecord{s.Peer.As4(), s.Ports, s.Called, s.First, now - s.Quiet}
	}
	if file, err := disk.OpenShared(string(path)); err == nil {
		_ = binary.Write(file, binary.BigEndian, records)
		file.Close()
	}
}

// take removes the file, since the flows in it end with this run.
func (path streamsFile) take() (streams []tunnel.Stream) {
	data, _ := os.ReadFile(string(path))
	_ = os.Remove(string(path))
	var r streamRecord
	now := hostUptime()
	for encoded := range slices.Chunk(data, binary.Size(r)) {
		if _, err := binary.Decode(encoded, binary.BigEndian, &r); err == nil {
			streams = append(streams, tunnel.Stream{Peer: netip.AddrFrom4(r.Peer), Stream: filter.Stream{Ports: r.Ports, Called: r.Called, First: r.First, Quiet: now - r.Used}})
		}
	}
	return streams
}
