package tunnel

import (
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tailscale/wireguard-go/conn"
	"github.com/tailscale/wireguard-go/device"

	"meshlock/internal/core/trust"
)

// A sharedSocket is WireGuard's socket, which outlives an engine. One engine reads it. During an overlap
// that one passes datagrams on to a guest, which takes over the reading afterwards.
type sharedSocket struct {
	*pathBind
	receivers []receiveFunc
	guest     atomic.Pointer[seat]
}

// maxPassedOn is how many batches may wait for a guest. Further datagrams wait in the socket.
const maxPassedOn = 64

// A seat is one engine's place at the socket. Opening and closing it leaves the socket as it is.
type seat struct {
	*sharedSocket
	engine *engine
	// addressee recognises the handshakes that are for a guest's key.
	addressee device.CookieChecker
	passedOn  chan []arrival
	// reads is closed once the seat is to read the socket itself.
	reads, closed chan struct{}
	isOpen        atomic.Bool
}

type arrival struct {
	datagram []byte
	from     conn.Endpoint
}

func (s *sharedSocket) newSeat(e *engine, key trust.NodeKey) *seat {
	place := &seat{sharedSocket: s, engine: e, passedOn: make(chan []arrival, maxPassedOn), reads: make(chan struct{}), closed: make(chan struct{})}
	place.addressee.Init(device.NoisePublicKey(key))
	return place
}

// takeOver is for a seat whose predecessor, if any, has stopped reading.
func (s *seat) takeOver() {
	s.guest.Store(nil)
	close(s.reads)
}

func (s *seat) Open(uint16) ([]receiveFunc, uint16, error) {
	s.isOpen.Store(true)
	var receivers []receiveFunc
	for _, read := range s.receivers {
		receivers = append(receivers, func(datagrams [][]byte, sizes []int, from []conn.Endpoint) (int, error) {
			if isClosed(s.closed) {
				return 0, net.ErrClosed
			} else if !isClosed(s.reads) || len(s.passedOn) > 0 {
				return s.takePassedOn(datagrams, sizes, from), nil
			}
			n, err := read(datagrams, sizes, from)
			if guest := s.guest.Load(); guest != nil && n > 0 {
				guest.pick(datagrams[:n], sizes, from)
			}
			return n, err
		})
	}
	return receivers, s.engine.tunnel.Port(), nil
}

// Close ignores the calls that WireGuard makes before Open.
func (s *seat) Close() error {
	if s.isOpen.Swap(false) {
		close(s.closed)
		s.setReadDeadline(time.Unix(1, 0))
	}
	return nil
}

func (s *seat) takePassedOn(datagrams [][]byte, sizes []int, from []conn.Endpoint) int {
	select {
	case batch := <-s.passedOn:
		for i, in := range batch {
			sizes[i], from[i] = copy(datagrams[i], in.datagram), in.from
		}
		return len(batch)
	case <-s.reads:
	case <-s.closed:
	}
	return 0
}

// pick takes a guest's handshakes out of a batch. Any other datagram names only a session, so both engines get it, and one drops it.
func (s *seat) pick(datagrams [][]byte, sizes []int, from []conn.Endpoint) {
	var batch []arrival
	for i, buffer := range datagrams {
		datagram := buffer[:sizes[i]]
		if len(datagram) == 0 || isHandshake(datagram) && !s.addressee.CheckMAC1(datagram) {
			continue
		}
		in := arrival{slices.Clone(datagram), from[i]}
		if isHandshake(datagram) {
			sizes[i] = 0
		}
		if datagram[0] != device.MessageInitiationType || sizes[i] > 0 || !s.engine.takeStandbyInitiation(in) {
			batch = append(batch, in)
		}
	}
	if len(batch) > 0 {
		select {
		case s.passedOn <- batch:
		case <-s.closed:
		}
	}
}

func isHandshake(datagram []byte) bool {
	return len(datagram) == device.MessageInitiationSize && datagram[0] == device.MessageInitiationType ||
		len(datagram) == device.MessageResponseSize && datagram[0] == device.MessageResponseType
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}
