package host

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/sockets"
	"meshlock/internal/protocol/node"
)

// listen opens the TCP and UDP sockets on one port number. A port that the
// system chose for TCP may be taken for UDP, so then it tries again.
func (h *Host) listen() error {
	_, port, err := net.SplitHostPort(h.config.Listen)
	if err != nil {
		return err
	}
	for attempt := 1; ; attempt++ {
		if h.listener, err = h.config.Network.Listen(h.config.Listen); err != nil {
			return err
		}
		h.address = sockets.AddrPort(h.listener.Addr())
		if h.probes, err = h.config.Network.ListenPacket(h.address); err == nil {
			break
		}
		h.listener.Close()
		if port != "0" || attempt == 20 {
			return err
		}
	}
	sockets.MakeRoomForNeighbours(h.probes)
	h.probes = sockets.Answering(h.probes)
	if !h.config.Source.IsValid() && !h.address.Addr().IsUnspecified() {
		h.config.Source = h.address.Addr()
	}
	return nil
}

// Accept implements node.Env.
func (h *Host) Accept(handler node.Handler) {
	if h.acceptor == nil && h.listener != nil {
		go h.acceptLinks()
	}
	h.acceptor = handler
}

// acceptLinks outlasts every error, such as a lack of file descriptors.
func (h *Host) acceptLinks() {
	var pause time.Duration
	for {
		conn, err := h.listener.Accept()
		switch {
		case err == nil:
			pause = 0
			h.admit(conn)
		case h.ended.Load():
			return
		case errors.Is(err, net.ErrClosed):
			h.Fail(fmt.Errorf("listener on %s: %w", h.address, err))
		default:
			if pause == 0 {
				h.Log().Warn("cannot accept links; retrying", "error", err)
			}
			pause = min(2*pause+5*time.Millisecond, 250*time.Millisecond)
			time.Sleep(pause)
		}
	}
}

func (h *Host) admit(conn net.Conn) {
	l := &link{host: h, accepted: true, source: sockets.AddrPort(conn.RemoteAddr()).Addr(), socket: conn}
	l.heard.Store(int64(h.Uptime()))
	h.mu.Lock()
	victim := l
	if h.err == nil {
		victim = h.links.admit(l, h.config.Limits.Links, h.Uptime())
	}
	h.mu.Unlock()
	if victim != nil {
		victim.abort(ErrCrowded)
	}
	if victim != l {
		spawn(l.newTransport(conn).enterLobby)
	}
}

// Patiently implements node.Env.
func (h *Host) Patiently(dial func()) {
	h.patient = true
	dial()
	h.patient = false
}

// patience is how long a link that is opening may be silent.
func (h *Host) patience(patient bool) time.Duration {
	if patient {
		return 2 * h.config.Limits.Handshake
	}
	return h.config.Limits.Handshake
}

// Dial implements node.Env.
func (h *Host) Dial(address string, peer trust.PublicKey, handler node.Handler) node.Link {
	ctx, cancel := context.WithTimeout(context.Background(), h.patience(h.patient))
	l := &link{host: h, handler: handler, patient: h.patient, cancelDial: cancel}
	l.stir()
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.err != nil {
		cancel()
		l.cause = h.err
		return l
	}
	h.links.add(l)
	spawn(func() {
		defer cancel()
		if err := l.dial(ctx, address, peer); err != nil {
			l.abort(fmt.Errorf("link to %s: %w", address, err))
		}
	})
	return l
}

// Knock implements node.Env.
func (h *Host) Knock(address string, done func(listening bool)) {
	spawn(func() {
		ctx, cancel := context.WithTimeout(context.Background(), h.config.Limits.Handshake)
		defer cancel()
		conn, err := h.config.Network.Dial(ctx, h.config.Source, address)
		if err == nil {
			conn.Close()
		}
		h.Post(func() { done(err == nil) })
	})
}

func (l *link) dial(ctx context.Context, address string, peer trust.PublicKey) error {
	h := l.host
	select {
	case h.dialling <- struct{}{}:
		defer func() { <-h.dialling }()
	case <-ctx.Done():
		return ctx.Err()
	}
	conn, err := h.config.Network.Dial(ctx, h.config.Source, address)
	if err != nil {
		return err
	}
	l.mu.Lock()
	l.socket, l.cancelDial, err = conn, nil, l.cause
	l.mu.Unlock()
	if err != nil {
		conn.Close()
		return err
	}
	under := l.newTransport(conn)
	under.stir()
	if err = under.handshake(peer); errors.Is(err, node.ErrBusy) {
		h.noteShed(sockets.AddrPort(conn.RemoteAddr()))
	}
	return err
}

func (l *link) newTransport(conn net.Conn) *transport {
	return &transport{Conn: conn, host: l.host, link: l, patience: l.host.patience(l.patient), latest: time.Now().Add(handshakeSteps * l.host.config.Limits.Handshake)}
}

// handshake opens the link and starts its reader.
func (t *transport) handshake(want trust.PublicKey) error {
	l, conn := t.link, t.Conn
	config, err := t.host.identity.tlsConfig(want)
	if err != nil {
		t.endTurn()
		return err
	}
	var stream *tls.Conn
	if l.accepted {
		config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
			if !t.hasTurn {
				return nil, errBadGreeting
			}
			return nil, nil
		}
		t.patience = t.host.patience(true) // the caller's dial may be patient
		t.stir()
		stream = tls.Server(t, config)
	} else {
		if c := t.host.claimTo(sockets.AddrPort(conn.RemoteAddr())); c != claimNothing {
			config.NextProtos = []string{protocol, string(c)}
		}
		stream = tls.Client(t, config)
	}
	err = stream.Handshake()
	t.endTurn()
	if err != nil {
		return err
	}
	peer, err := peerKey(stream.ConnectionState())
	if err != nil {
		return err
	}
	if !l.host.mayStay(l, peer) {
		return ErrCrowded
	}
	t.reader = &reader{link: l, socket: conn, stream: byteReader{Reader: stream}, timed: true}
	l.open(stream, peer, sockets.AddrPort(conn.LocalAddr()), sockets.AddrPort(conn.RemoteAddr()), time.Since(t.spokeAt))
	go t.reader.run()
	return nil
}
