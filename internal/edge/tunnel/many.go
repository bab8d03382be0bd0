package tunnel

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/ipv4"

	"meshlock/internal/edge/sockets"
)

// A manySender hands the system trains for many receivers in one call. It leaves to the bind all
// that needs a look at each train: a receiver that is rationed, a thin line, and a train that the system refuses.
type manySender struct {
	bind    *systemBind
	socket  *net.UDPConn
	batches *ipv4.PacketConn // which suit either IP version

	mu sync.Mutex
	// trains wait to be sent, and messages describes each to the system.
	trains   []waitingTrain
	messages []ipv4.Message
	// fromSource is the control message for the last source, which is nearly always the next one's too.
	source     netip.Addr
	fromSource []byte
}

type waitingTrain struct {
	Run
	ration *ration
	// ip and address spare each train its allocations.
	ip      [16]byte
	address net.UDPAddr
}

func (m *manySender) send(runs []Run, rations []*ration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i, run := range runs {
		if rations[i].isShort() || m.bind.isThin() {
			m.flush()
			m.sendAlone(run, rations[i])
			continue
		}
		rations[i].tried.Store(true)
		for rest := run.Datagrams; len(rest) > 0; {
			n := nextTrain(rest, trainLength)
			m.trains, rest = append(m.trains, waitingTrain{Run: Run{run.To, rest[:n]}, ration: rations[i]}), rest[n:]
		}
	}
	m.flush()
}

func (m *manySender) sendAlone(run Run, within *ration) {
	_ = m.bind.send(run.Datagrams, &endpoint{to: run.To.From, source: run.To.At}, within) // as if they were lost
}

func (m *manySender) flush() {
	m.messages = m.messages[:0]
	for i := range m.trains {
		m.messages = append(m.messages, m.describe(&m.trains[i]))
	}
	for next := 0; next < len(m.trains); {
		if sent := m.write(m.messages[next:]); sent > 0 {
			next += sent
		} else {
			m.sendAlone(m.trains[next].Run, m.trains[next].ration)
			next++
		}
	}
	m.trains = m.trains[:0]
}

func (m *manySender) describe(t *waitingTrain) ipv4.Message {
	if t.To.At != m.source {
		m.source, m.fromSource = t.To.At, sockets.FromSource(t.To.At)
	}
	control := m.fromSource
	if len(t.Datagrams) > 1 {
		control = slices.Concat(control, segmentSize(len(t.Datagrams[0])))
	}
	t.ip = t.To.From.Addr().As16()
	t.address = net.UDPAddr{IP: t.ip[:], Port: int(t.To.From.Port()), Zone: t.To.From.Addr().Zone()}
	return ipv4.Message{Buffers: t.Datagrams, OOB: control, Addr: &t.address}
}

// write returns how many of the first messages the system has taken.
func (m *manySender) write(messages []ipv4.Message) int {
	m.bind.turn.Lock()
	defer m.bind.turn.Unlock()
	defer m.bind.keepPace(m.socket, time.Now())
	sent, _ := m.batches.WriteBatch(messages, 0) // the bind finds out why the next one fails
	return sent
}

// isThin reports whether the pace has had to shrink the send buffer.
func (b *systemBind) isThin() bool {
	buffer := b.shrunk.Load()
	return buffer > 0 && buffer < sendBuffer
}
