package host

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// nestWindow is the bytes that a nested link may have sent and the other end not yet consumed.
// It keeps a quick sender from filling the memory of whoever carries them.
const nestWindow = 256 << 10

// maxPieces bounds the pieces that wait to be read, since tiny ones cost more than their bytes.
const maxPieces = 4096

var errWindow = errors.New("the other end has sent more than its window")

// Nest implements node.Env. The link has the same TLS, lobby and limits as one on a socket.
func (h *Host) Nest(nesting node.Nesting, peer trust.PublicKey, handler node.Handler) (node.Link, node.Inlet) {
	near, far := net.Pipe()
	p := &pipe{Conn: near, far: far, host: h, nesting: nesting}
	p.changed.L = &p.mu
	go p.sendPieces()
	go p.readPieces()
	if handler == nil {
		h.admit(p)
		return nil, p
	}
	l := &link{host: h, handler: handler, socket: p}
	l.stir()
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.err != nil {
		l.cause = h.err
		p.Close()
		return l, p
	}
	h.links.add(l)
	spawn(func() {
		under := l.newTransport(p)
		under.stir()
		if err := under.handshake(peer); err != nil {
			l.abort(err)
		}
	})
	return l, p
}

// A pipe is the socket of a nested link. TLS has its near end, and two goroutines turn the far end into pieces.
type pipe struct {
	net.Conn
	far     net.Conn
	host    *Host
	nesting node.Nesting

	mu      sync.Mutex
	changed sync.Cond
	// pieces wait for TLS to read them, and hold unread bytes. Unconsumed counts those sent the other way.
	pieces             [][]byte
	unread, unconsumed int
	// cause is set once no more pieces will come.
	cause  error
	closed bool
}

func (p *pipe) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(p.nesting.Local) }
func (p *pipe) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(p.nesting.Remote) }

func (p *pipe) Read(b []byte) (int, error) {
	n, err := p.Conn.Read(b)
	return n, p.explain(err)
}

func (p *pipe) Write(b []byte) (int, error) {
	n, err := p.Conn.Write(b)
	return n, p.explain(err)
}

// explain replaces the error of a pipe whose far end was closed with the reason for that.
func (p *pipe) explain(err error) error {
	if !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrClosedPipe) {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.cause != nil {
		return p.cause
	}
	return err
}

func (p *pipe) Close() error {
	p.change(func() { p.closed = true })
	return p.Conn.Close()
}

func (p *pipe) change(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f()
	p.changed.Broadcast()
}

// Take implements node.Inlet.
func (p *pipe) Take(piece *wire.Spliced) {
	p.change(func() {
		p.unconsumed = max(0, p.unconsumed-int(min(piece.Taken, 2*nestWindow)))
		switch {
		case p.cause != nil || p.closed:
			return
		case p.unread > nestWindow || len(p.pieces) >= maxPieces:
			p.cause, p.pieces = errWindow, nil
			return
		case len(piece.Data) > 0:
			p.pieces, p.unread = append(p.pieces, piece.Data), p.unread+len(piece.Data)
		}
		if piece.End {
			p.cause = io.EOF
		}
	})
}

// Cut implements node.Inlet.
func (p *pipe) Cut(cause error) {
	p.change(func() {
		if p.cause == nil {
			p.cause = cause
		}
	})
}

func (p *pipe) send(piece *wire.Spliced) { p.host.Post(func() { p.nesting.Send(piece) }) }

func (p *pipe) sendPieces() {
	buffer := make([]byte, wire.MaxSpliced)
	for {
		n, err := p.far.Read(buffer)
		if err != nil {
			p.send(&wire.Spliced{End: true})
			return
		}
		p.mu.Lock()
		p.unconsumed += n
		p.mu.Unlock()
		p.send(&wire.Spliced{Data: slices.Clone(buffer[:n])})
		p.mu.Lock()
		for p.unconsumed >= nestWindow && p.cause == nil && !p.closed {
			p.changed.Wait()
		}
		p.mu.Unlock()
	}
}

func (p *pipe) readPieces() {
	defer p.far.Close()
	for taken := 0; ; {
		data := p.nextPiece()
		if data == nil {
			return
		}
		if _, err := p.far.Write(data); err != nil {
			return
		}
		p.change(func() { p.unread -= len(data) })
		taken += len(data)
		if taken >= nestWindow/4 {
			p.send(&wire.Spliced{Taken: uint32(taken)})
			taken = 0
		}
	}
}

// nextPiece waits for one, and returns nil after the last.
func (p *pipe) nextPiece() (data []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.pieces) == 0 && p.cause == nil && !p.closed {
		p.changed.Wait()
	}
	if len(p.pieces) > 0 {
		data, p.pieces = p.pieces[0], p.pieces[1:]
	}
	return data
}

// ListenAlso takes links on a second port of the Host's IP address too, until the result is closed.
// It may be called from anywhere, after Accept.
func (h *Host) ListenAlso(port uint16) (io.Closer, error) {
	listener, err := h.config.Network.Listen(netip.AddrPortFrom(h.address.Addr(), port).String())
	if err != nil {
		return nil, err
	}
	go func() {
		for {
			conn, err := listener.Accept()
			switch {
			case err == nil:
				h.admit(conn)
			case errors.Is(err, net.ErrClosed):
				return
			default:
				time.Sleep(100 * time.Millisecond) // it may be a lack of file descriptors
			}
		}
	}()
	return listener, nil
}
