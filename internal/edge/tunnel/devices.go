package tunnel

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/tailscale/wireguard-go/tun"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"meshlock/internal/core/trust"
)

// FromTUN makes a Device of one of wireguard-go's, whose MTU is at most MTU.
// Giving it its address is left to the caller.
func FromTUN(device tun.Device) Device {
	d := tunDevice{Device: device}
	if native, is := device.(*tun.NativeTun); is && native.BatchSize() > 1 { // it has batches only with offloads
		d.offloaded, _ = native.File().SyscallConn() // it fails only for a nil file
	}
	return d
}

type tunDevice struct {
	tun.Device
	// offloaded is nil unless the kernel takes joined segments from the device.
	offloaded syscall.RawConn
}

func (d tunDevice) SetAddress(netip.Addr) error { return nil }

func (d tunDevice) Start(send func(packets [][]byte)) {
	go func() {
		for range d.Events() { // the device blocks if nobody takes them
		}
	}()
	go d.read(send)
}

func (d tunDevice) read(send func(packets [][]byte)) {
	// The slab fits the longest packet in the smallest segments, with their headers.
	slab, places, packets := make([]byte, 1<<17), make([]tun.ReadPacket, d.BatchSize()), make([][]byte, d.BatchSize())
	for failed := false; ; {
		n, err := d.Read(slab, places)
		for i, place := range places[:n] {
			packets[i] = slab[place.Offset:][:place.Size]
		}
		if n > 0 {
			send(packets[:n])
		}
		if errors.Is(err, os.ErrClosed) {
			return
		} else if err != nil && n == 0 && failed { // one bad packet costs no pause
			time.Sleep(readPause)
		}
		failed = err != nil
	}
}

// Write joins runs of TCP segments, and leaves the packets between them to wireguard-go.
func (d tunDevice) Write(buffers [][]byte, offset int) (written int, err error) {
	count := func(n int, failed error) { written, err = written+n, cmp.Or(err, failed) }
	unwritten := 0
	for at := 0; at < len(buffers) && d.offloaded != nil; {
		end := at + joinable(buffers[at:], offset)
		if end > at+1 {
			count(d.writeTrains(buffers[unwritten:at], offset))
			count(writeParts(d.offloaded, joinSegments(buffers[at:end], offset)))
			unwritten = end
		}
		at = end
	}
	count(d.writeTrains(buffers[unwritten:], offset))
	return written, err
}

// writeTrains keeps to the length of train that every kernel takes from a TUN device.
func (d tunDevice) writeTrains(buffers [][]byte, offset int) (written int, err error) {
	for train := range slices.Chunk(buffers, trainLength) {
		n, failed := d.Device.Write(train, offset)
		written, err = written+n, cmp.Or(err, failed)
	}
	return written, err
}

// A Port is the smallest Device: a single UDP port, with no IP stack and no
// goroutine. It suits programs that hold many machines.
type Port struct {
	receive func(from netip.Addr, payload []byte)

	mu      sync.Mutex
	send    func(packets [][]byte)
	address netip.Addr
}

// MaxPayload is the most that a Port sends in one packet.
const MaxPayload = maxPacket - header.IPv4MinimumSize - header.UDPMinimumSize

// portNumber is that of the echo service, which is what Ports are used as. Calls come from callerPort, so that access rules can tell them from answers.
const portNumber, callerPort = 7, 49152

// NewPort returns a Port that hands each payload to receive. That may call
// Send, but must not keep the payload, nor wait for a change to the Tunnel.
func NewPort(receive func(from netip.Addr, payload []byte)) *Port { return &Port{receive: receive} }

// Send sends a payload to the Port at a mesh address. It may be lost.
func (p *Port) Send(to netip.Addr, payload []byte) error {
	return p.write(callerPort, to, portNumber, payload)
}

// Answer is Send for the reply to a payload that the other Port has sent.
func (p *Port) Answer(to netip.Addr, payload []byte) error {
	return p.write(portNumber, to, callerPort, payload)
}

func (p *Port) write(fromPort uint16, to netip.Addr, toPort uint16, payload []byte) error {
	p.mu.Lock()
	send, from := p.send, p.address
	p.mu.Unlock()
	switch {
	case len(payload) > MaxPayload:
		return fmt.Errorf("a payload of %d bytes is over the limit of %d", len(payload), MaxPayload)
	case !trust.MeshPrefix.Contains(to):
		return fmt.Errorf("%s is not a mesh address", to)
	case send == nil || !from.IsValid():
		return errors.New("the port is not on the mesh")
	}
	packet, body := newPacket(from, to, header.UDPProtocolNumber, header.UDPMinimumSize+len(payload))
	header.UDP(body).Encode(&header.UDPFields{SrcPort: fromPort, DstPort: toPort, Length: uint16(len(body))})
	copy(body[header.UDPMinimumSize:], payload)
	send([][]byte{packet})
	return nil
}

// Start implements Device.
func (p *Port) Start(send func(packets [][]byte)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.send = send
}

// SetAddress implements Device.
func (p *Port) SetAddress(address netip.Addr) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.address = address
	return nil
}

// Write implements Device.
func (p *Port) Write(buffers [][]byte, offset int) (int, error) {
	for _, buffer := range buffers {
		udp := header.UDP(bodyOf(buffer[offset:], header.UDPProtocolNumber))
		if len(udp) >= header.UDPMinimumSize && (udp.DestinationPort() == portNumber || udp.DestinationPort() == callerPort) {
			p.receive(source(buffer[offset:]), udp.Payload())
		}
	}
	return len(buffers), nil
}

// Close implements Device.
func (p *Port) Close() error {
	p.Start(nil)
	return nil
}
