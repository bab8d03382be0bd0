package tunnel

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/tailscale/wireguard-go/device"
	"github.com/tailscale/wireguard-go/tun"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/sockets"
)

// lingerFor is how long WireGuard runs on after its last peer has gone.
const lingerFor = 2 * time.Second

// These count WireGuard's batches, each of which may hold on to 128 KiB. Every peer pays 8 bytes for each place in its queues.
// When an inbound queue is full, datagrams wait in the socket. Staged batches wait for a handshake.
const inboundQueue, peerInboundQueue, peerOutboundQueue, stagedQueue = 32, 16, 511, 64

// An engine is one run of WireGuard, with one key. It is also the tun.Device that WireGuard
// sees, so that the machine's Device outlives it.
type engine struct {
	tunnel    *Tunnel
	wireguard *device.Device
	bind      transport
	seat      *seat
	// key is the one that it started with.
	key trust.NodeKey
	// retired says that none of its packets counts any more. It is under Tunnel.mu.
	retired bool
	socket  sendControl // nil if the Network's sockets have none
	outbox  outbox
	peers   locations
	events  chan tun.Event
}

func (t *Tunnel) reservePort() (uint16, error) {
	network := t.config.Network
	if network == nil {
		network = sockets.OS{}
	}
	socket, err := network.ListenPacket(t.config.Listen)
	if err != nil {
		return 0, err
	}
	t.reservation = socket
	return sockets.AddrPort(socket.LocalAddr()).Port(), nil
}

func (t *Tunnel) freePort() {
	if t.reservation != nil {
		t.reservation.Close()
		t.reservation = nil
	}
}

func (t *Tunnel) startEngine() error {
	if t.engine != nil {
		return nil
	}
	var e *engine
	t.freePort()
	shared, err := t.openSocket()
	if err == nil {
		if e, err = t.newEngine(shared, t.private, t.public); err != nil {
			shared.Close()
		}
	}
	if err != nil {
		return fmt.Errorf("cannot start WireGuard on UDP port %d: %w", t.Port(), err)
	}
	e.seat.takeOver()
	if e.socket != nil {
		_ = e.socket.SetWriteBuffer(sendBuffer) // it fails only if closed
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.engine = e
	return nil
}

func (e *engine) watched() watchedBind { return watchedBind{e.seat, e.tunnel, &e.outbox, &e.peers} }

func (t *Tunnel) openSocket() (*sharedSocket, error) {
	var under transport = &systemBind{source: t.source, pace: pace{buffer: sendBuffer}}
	if t.config.Network != nil {
		under = &plainBind{network: t.config.Network, ip: t.config.Listen.Addr()}
	}
	bind := t.withPaths(under)
	// A child process keeps the old socket open between its fork and its exec.
	for attempt := 1; ; attempt++ {
		receivers, _, err := bind.Open(t.Port())
		if !errors.Is(err, syscall.EADDRINUSE) || attempt == 20 {
			return &sharedSocket{pathBind: bind, receivers: receivers}, err
		}
		time.Sleep(5 * time.Millisecond)
	}
}

// newEngine runs WireGuard with a key. It gets no datagram until it is the socket's guest, or takes over.
func (t *Tunnel) newEngine(shared *sharedSocket, private [32]byte, key trust.NodeKey) (*engine, error) {
	e := &engine{tunnel: t, key: key, bind: shared.pathBind, events: make(chan tun.Event)}
	e.seat = shared.newSeat(e, key)
	e.socket, _ = shared.opened().(sendControl)
	e.outbox.init()
	e.wireguard = device.NewDevice(e, e.watched(), &device.Logger{
		Verbosef: device.DiscardLogf,
		Errorf: func(format string, args ...any) {
			t.config.Log.Debug("WireGuard error", "error", fmt.Sprintf(format, args...))
		},
	}, device.WithQueueInboundSize(inboundQueue), device.WithPeerQueueInboundSize(peerInboundQueue), device.WithPeerQueueOutboundSize(peerOutboundQueue), device.WithQueueStagedSize(stagedQueue))
	if err := errors.Join(e.setKey(private), e.wireguard.Up()); err != nil {
		e.wireguard.Close()
		return nil, err
	}
	return e, nil
}

func (t *Tunnel) stopEngineSoon() {
	if t.linger == nil {
		t.linger = time.AfterFunc(lingerFor, t.stopIdleEngine)
	} else {
		t.linger.Reset(lingerFor)
	}
}

func (t *Tunnel) stopIdleEngine() {
	t.control.Lock()
	defer t.control.Unlock()
	if t.engine == nil || !t.isUnused() {
		return
	}
	t.stopEngine()
	if _, err := t.reservePort(); err != nil {
		t.config.Log.Warn("cannot keep WireGuard's UDP port", "port", t.Port(), "error", err)
	}
	if t.config.Network == nil {
		go returnBuffers()
	}
}

// returnBuffers gives the system back the buffers that batching took. An idle
// process would not collect it for minutes. Pools and finalizers each keep it
// alive through one more collection.
func returnBuffers() {
	for range 4 {
		debug.FreeOSMemory()
		time.Sleep(100 * time.Millisecond)
	}
}

func (t *Tunnel) stopEngine() {
	t.abortOverlap()
	t.mu.Lock()
	e := t.engine
	t.engine = nil
	t.mu.Unlock()
	if e != nil {
		e.interrupt(true)
		e.bind.Close()
		e.wireguard.Close()
	}
}

func (e *engine) setKey(private [32]byte) error {
	return e.wireguard.IpcSet(fmt.Sprintf("private_key=%x\n", private))
}

func (e *engine) addPeer(peer Peer) error {
	e.peers.add(peer.Key, netip.AddrPortFrom(peer.Endpoint.Addr().WithZone(""), peer.Endpoint.Port()))
	return e.wireguard.IpcSet(fmt.Sprintf("public_key=%s\nendpoint=%[1]s\nallowed_ip=%s/32\n", peer.Key, peer.Address))
}

// addStandby adds a key that has no mesh address, where a peer now is.
func (e *engine) addStandby(key trust.NodeKey, beside *location) error {
	e.peers.addBeside(key, beside)
	return e.wireguard.IpcSet(fmt.Sprintf("public_key=%s\nendpoint=%[1]s\n", key))
}

// preparePeer makes a record that has no address and does not run, so that addPeer is quick.
func (e *engine) preparePeer(key trust.NodeKey) {
	_, _ = e.wireguard.NewPeer(device.NoisePublicKey(key)) // addPeer tries again, and reports it
}

// detachPeer leaves a peer nowhere to send to. Stop waits for its goroutines,
// and unlike WireGuard's RemovePeer holds no lock that other peers need.
func (e *engine) detachPeer(key trust.NodeKey) (stop func()) {
	e.peers.remove(key)
	peer := e.wireguard.LookupPeer(device.NoisePublicKey(key))
	if peer == nil {
		return func() {}
	}
	return peer.Stop
}

func (e *engine) removePeer(key trust.NodeKey) { e.wireguard.RemovePeer(device.NoisePublicKey(key)) }

// dropSession returns what starts a new one, which may wait for the socket.
func (e *engine) dropSession(key trust.NodeKey) (initiate func()) {
	peer := e.wireguard.LookupPeer(device.NoisePublicKey(key))
	if peer == nil {
		return func() {}
	}
	peer.ExpireCurrentKeypairs()
	peer.FlushStagedPackets(0)
	return func() { _ = peer.SendHandshakeInitiation(false) } // WireGuard logs it and retries
}

func (e *engine) sendKeepAlive(key trust.NodeKey) {
	if peer := e.wireguard.LookupPeer(device.NoisePublicKey(key)); peer != nil {
		peer.SendKeepalive()
	}
}

// respond answers an initiation if it is a current peer's.
func (e *engine) respond(to *initiation) {
	if peer := e.wireguard.ConsumeMessageInitiation(parseInitiation(to.datagram), e.peers.senderOf(to.datagram, to.from)); peer != nil {
		_ = peer.SendHandshakeResponse(false) // WireGuard logs it, and the peer tries again
	}
}

func (e *engine) resend(datagram []byte, to netip.AddrPort) {
	e.watched().sendFirst(datagram, &endpoint{to: to})
}

// Read is where packets wait after a freeze. No lock that a removal needs is held here, and letOut has yet to check them.
func (e *engine) Read(slab []byte, packets []tun.ReadPacket) (int, error) {
	n, err := e.outbox.pop(slab, packets)
	if n > 0 {
		e.bind.awaitNews()
	}
	if n > 0 && e.outbox.isOutdated() {
		e.tunnel.screenQueued(slab, packets[:n])
	}
	return n, err
}

func (e *engine) Write(buffers [][]byte, offset int) (int, error) {
	passed, r := e.tunnel.letIn(e, buffers, offset)
	if r != nil {
		defer r.passing.RUnlock()
	}
	if len(passed) == 0 {
		return 0, nil
	}
	return e.tunnel.config.Device.Write(passed, offset)
}

func (e *engine) Close() error {
	e.outbox.close()
	close(e.events)
	return nil
}

func (e *engine) File() *os.File           { return nil }
func (e *engine) MTU() (int, error)        { return MTU, nil }
func (e *engine) Name() (string, error)    { return "meshlock", nil }
func (e *engine) Events() <-chan tun.Event { return e.events }
func (e *engine) BatchSize() int           { return e.watched().BatchSize() }

// Status returns WireGuard's state in the text of its configuration protocol,
// as wg(8) reads it. That includes the private node key.
func (t *Tunnel) Status() (string, error) {
	t.control.Lock()
	defer t.control.Unlock()
	if t.engine != nil {
		return t.engine.wireguard.IpcGet()
	}
	return fmt.Sprintf("private_key=%x\nlisten_port=%d\n", t.private, t.Port()), nil
}
