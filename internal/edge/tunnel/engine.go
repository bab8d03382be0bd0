package tunnel

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"runtime/debug"
	"syscall"
	"time"

	"golang.zx2c4.com/wireguard/conn"
	"golang.zx2c4.com/wireguard/device"
	"golang.zx2c4.com/wireguard/tun"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/sockets"
)

// lingerFor is how long WireGuard runs on after its last peer has gone.
const lingerFor = 2 * time.Second

// An engine is one run of WireGuard. It is also the tun.Device that WireGuard
// sees, so that the machine's Device outlives it.
type engine struct {
	tunnel    *Tunnel
	wireguard *device.Device
	bind      conn.Bind
	outbox    outbox
	events    chan tun.Event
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
	e := &engine{tunnel: t, events: make(chan tun.Event)}
	e.outbox.init()
	if t.config.Network != nil {
		e.bind = &plainBind{network: t.config.Network, ip: t.config.Listen.Addr()}
	} else {
		e.bind = conn.NewDefaultBind()
	}
	e.wireguard = device.NewDevice(e, watchedBind{e.bind, t}, &device.Logger{
		Verbosef: device.DiscardLogf,
		Errorf: func(format string, args ...any) {
			t.config.Log.Debug("WireGuard error", "error", fmt.Sprintf(format, args...))
		},
	})
	t.freePort()
	if err := e.start(t.private, t.Port()); err != nil {
		e.wireguard.Close()
		return fmt.Errorf("cannot start WireGuard on UDP port %d: %w", t.Port(), err)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.engine = e
	return nil
}

func (e *engine) start(private [32]byte, port uint16) error {
	if err := e.setKey(private); err != nil {
		return err
	}
	// A child process keeps the old socket open between its fork and its exec.
	for attempt := 1; ; attempt++ {
		if err := e.wireguard.IpcSet(fmt.Sprintf("listen_port=%d\n", port)); err != nil {
			return err
		}
		if err := e.wireguard.Up(); !errors.Is(err, syscall.EADDRINUSE) || attempt == 20 {
			return err
		}
		time.Sleep(5 * time.Millisecond)
	}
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
	if t.engine == nil || len(t.peers) > 0 {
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

// returnBuffers gives the system back the 25 MiB that batching took. An idle
// process would not collect it for minutes. Pools and finalizers each keep it
// alive through one more collection.
func returnBuffers() {
	for range 4 {
		debug.FreeOSMemory()
		time.Sleep(100 * time.Millisecond)
	}
}

func (t *Tunnel) stopEngine() {
	t.mu.Lock()
	e := t.engine
	t.engine = nil
	t.mu.Unlock()
	if e != nil {
		e.wireguard.Close()
	}
}

func (e *engine) setKey(private [32]byte) error {
	return e.wireguard.IpcSet(fmt.Sprintf("private_key=%x\n", private))
}

func (e *engine) addPeer(peer Peer) error {
	endpoint := netip.AddrPortFrom(peer.Endpoint.Addr().WithZone(""), peer.Endpoint.Port()) // a zone is free text
	return e.wireguard.IpcSet(fmt.Sprintf("public_key=%s\nendpoint=%s\nallowed_ip=%s/32\n", peer.Key, endpoint, peer.Address))
}

// removePeer returns once the peer's sender and receiver have stopped.
func (e *engine) removePeer(key trust.NodeKey) { e.wireguard.RemovePeer(device.NoisePublicKey(key)) }

func (e *engine) restartHandshake(key trust.NodeKey) {
	if peer := e.wireguard.LookupPeer(device.NoisePublicKey(key)); peer != nil {
		peer.ExpireCurrentKeypairs()
		peer.FlushStagedPackets()
		_ = peer.SendHandshakeInitiation(false) // WireGuard logs it and retries
	}
}

func (e *engine) resend(datagram []byte, to netip.AddrPort) {
	_ = e.bind.Send([][]byte{datagram}, &conn.StdNetEndpoint{AddrPort: to}) // as if it were lost
}

func (e *engine) Read(buffers [][]byte, sizes []int, offset int) (int, error) {
	return e.outbox.pop(buffers, sizes, offset)
}

func (e *engine) Write(buffers [][]byte, offset int) (int, error) {
	if passed := e.tunnel.receive(buffers, offset); len(passed) > 0 {
		return e.tunnel.config.Device.Write(passed, offset)
	}
	return 0, nil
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
func (e *engine) BatchSize() int           { return e.bind.BatchSize() }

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
