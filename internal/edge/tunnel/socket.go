package tunnel

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/tailscale/wireguard-go/conn"
	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"

	"meshlock/internal/edge/sockets"
)

const (
	// A train is datagrams of one size, the last perhaps shorter, that cross into or out of the kernel as one.
	trainLength, trainBytes = 64, 1<<16 - 1 - 20 - 8
	// trainsAtOnce is the most that one system call reads.
	trainsAtOnce = 8
)

// A systemBind moves trains through one socket of the system's, on all its addresses of both IP versions.
// WireGuard's own bind stops reading after long trains, forgets at which address a
// train arrived, and mixes up the destinations of the two IP versions.
type systemBind struct {
	// source, if set, is the address to send from until a peer has called another.
	source netip.Addr
	socket atomic.Pointer[net.UDPConn]
	thaw   thaw

	// turn lets peers send a train each while the socket is full.
	turn  sync.Mutex
	train []byte
	pace  pace
	// shrunk is the send buffer, if the pace has changed it.
	shrunk atomic.Int64
}

func (b *systemBind) Open(port uint16) ([]receiveFunc, uint16, error) {
	socket, err := listenEverywhere(port, tuneSocket)
	if err != nil {
		return nil, 0, err
	}
	b.socket.Store(socket)
	return []receiveFunc{newTrainReader(socket, &b.thaw, trainsAtOnce).receive}, sockets.AddrPort(socket.LocalAddr()).Port(), nil
}

func listenEverywhere(port uint16, prepare func(fd uintptr)) (*net.UDPConn, error) {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error { return raw.Control(prepare) }}
	// For "udp", package net would go by the addresses that the host had when the process first looked.
	opened, err := config.ListenPacket(context.Background(), "udp6", ":"+strconv.Itoa(int(port)))
	if errors.Is(err, unix.EAFNOSUPPORT) {
		opened, err = config.ListenPacket(context.Background(), "udp4", ":"+strconv.Itoa(int(port)))
	}
	if err != nil {
		return nil, err
	}
	return opened.(*net.UDPConn), nil
}

// tuneSocket ignores failures: the socket may have one IP version only, and the agent no privilege.
func tuneSocket(fd uintptr) {
	for _, option := range [][3]int{
		{unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 0},
		{unix.IPPROTO_IP, unix.IP_PKTINFO, 1},
		{unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1},
		{unix.IPPROTO_UDP, unix.UDP_GRO, 1},
		{unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1},
		{unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBuffer},
		{unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, receiveBuffer},
	} {
		_ = unix.SetsockoptInt(int(fd), option[0], option[1], option[2])
	}
}

// A trainReader keeps what one call has no room for until the next.
type trainReader struct {
	socket *ipv4.PacketConn // its batches suit either IP version
	room   []ipv4.Message
	unread []ipv4.Message
	thaw   *thaw

	// These are of the train in hand.
	rest    []byte
	size    int
	from    *endpoint
	arrived time.Time
}

func newTrainReader(socket *net.UDPConn, thaw *thaw, atOnce int) *trainReader {
	r := &trainReader{socket: ipv4.NewPacketConn(socket), room: make([]ipv4.Message, atOnce), thaw: thaw}
	for i := range r.room {
		r.room[i] = ipv4.Message{Buffers: [][]byte{make([]byte, 1<<16)}, OOB: make([]byte, 192)}
	}
	return r
}

func (r *trainReader) receive(datagrams [][]byte, sizes []int, from []conn.Endpoint) (n int, err error) {
	for n < len(datagrams) {
		switch {
		case len(r.rest) > 0:
			size := min(r.size, len(r.rest))
			sizes[n], from[n] = copy(datagrams[n], r.rest[:size]), r.from
			r.rest, n = r.rest[size:], n+1
		case len(r.unread) > 0:
			r.take(&r.unread[0])
			r.unread = r.unread[1:]
		case n > 0:
			return n, nil
		default:
			count, err := r.socket.ReadBatch(r.room, 0)
			if err != nil {
				return 0, err
			}
			r.take(&r.room[0])
			r.unread = r.room[1:count]
			time.Sleep(r.thaw.delay(r.arrived, time.Now()))
		}
	}
	return n, nil
}

func (r *trainReader) take(train *ipv4.Message) {
	r.rest, r.size, r.from = train.Buffers[0][:train.N], train.N, &endpoint{to: sockets.AddrPort(train.Addr)}
	for control := train.OOB[:train.NN]; len(control) >= unix.SizeofCmsghdr; {
		head, data, rest, err := unix.ParseOneSocketControlMessage(control)
		if err != nil {
			return
		}
		switch control = rest; {
		case head.Level == unix.IPPROTO_UDP && head.Type == unix.UDP_GRO && len(data) >= 4:
			r.size = max(1, int(binary.NativeEndian.Uint32(data)))
		case head.Level == unix.SOL_SOCKET && head.Type == unix.SO_TIMESTAMPNS_NEW && len(data) >= 16:
			r.arrived = time.Unix(int64(binary.NativeEndian.Uint64(data)), int64(binary.NativeEndian.Uint64(data[8:])))
		default:
			if source, named := sockets.CalledAddress(head, data, sockets.OnWire(r.from.to).Addr()); named {
				r.from.source = source
			}
		}
	}
}

func (b *systemBind) send(datagrams [][]byte, to conn.Endpoint, within *ration) error {
	peer := to.(*endpoint)
	source, target := cmp.Or(peer.SrcIP(), b.source), sockets.OnWire(peer.to)
	if source.Is4() != target.Addr().Is4() {
		source = netip.Addr{}
	}
	limit := trainLength
	if buffer := int(b.shrunk.Load()); buffer > 0 {
		limit = min(limit, buffer/2/sockets.MaxDatagram)
	}
	for len(datagrams) > 0 {
		n := nextTrain(datagrams, limit)
		switch done, err := b.sendTrain(datagrams[:n], source, target, within); {
		case err == nil:
			datagrams = datagrams[done:]
		case errors.Is(err, net.ErrClosed), errors.Is(err, os.ErrDeadlineExceeded):
			return err
		case n > 1: // not every card takes trains
			limit = 1
		case source.IsValid(): // the host may have lost that address
			source = netip.Addr{}
		default:
			return err
		}
	}
	return nil
}

// nextTrain returns how many of the datagrams can go as one.
func nextTrain(datagrams [][]byte, limit int) int {
	size, n := len(datagrams[0]), 1
	for n < min(len(datagrams), limit, trainBytes/size) && len(datagrams[n-1]) == size && len(datagrams[n]) <= size {
		n++
	}
	return n
}

// sendTrain returns how many of the datagrams it has sent or dropped.
func (b *systemBind) sendTrain(datagrams [][]byte, source netip.Addr, to netip.AddrPort, within *ration) (done int, err error) {
	socket := b.socket.Load()
	if socket == nil {
		return 0, net.ErrClosed
	} else if within.refuses(datagrams[0], socket) { // and so holds up nobody
		return 1, nil
	}
	b.turn.Lock()
	defer b.turn.Unlock()
	defer b.keepPace(socket, time.Now())
	if fullness(socket) >= 1 {
		if err := awaitRoom(socket); err != nil {
			return 0, err
		}
	}
	if datagrams = within.take(datagrams, socket); datagrams == nil {
		return 1, nil
	}
	control := sockets.FromSource(source)
	if len(datagrams) > 1 {
		control = append(control, segmentSize(len(datagrams[0]))...)
	}
	b.train = b.train[:0]
	for _, datagram := range datagrams {
		b.train = append(b.train, datagram...)
	}
	_, _, err = socket.WriteMsgUDPAddrPort(b.train, control, to)
	return len(datagrams), err
}

func (b *systemBind) keepPace(socket *net.UDPConn, began time.Time) {
	now := time.Now()
	waited := now.Sub(began)
	if waited > longestWait && fullness(socket) < silentRoom { // it waited for a processor
		waited = 0
	}
	if b.pace.sent(waited, now) {
		b.shrunk.Store(int64(b.pace.buffer))
		_ = socket.SetWriteBuffer(b.pace.buffer) // it fails only if closed
	}
}

// segmentSize is the control message that has the kernel cut a train up.
func segmentSize(size int) []byte {
	control := make([]byte, unix.CmsgSpace(2))
	head := (*unix.Cmsghdr)(unsafe.Pointer(&control[0]))
	head.Level, head.Type = unix.IPPROTO_UDP, unix.UDP_SEGMENT
	head.SetLen(unix.CmsgLen(2))
	binary.NativeEndian.PutUint16(control[unix.CmsgLen(0):], uint16(size))
	return control
}

func (b *systemBind) Close() error {
	if socket := b.socket.Swap(nil); socket != nil {
		return socket.Close()
	}
	return nil
}

func (b *systemBind) opened() sockets.PacketConn {
	if socket := b.socket.Load(); socket != nil {
		return socket
	}
	return nil
}

func (b *systemBind) awaitNews() { time.Sleep(b.thaw.delayUnstamped(time.Now())) }

func (b *systemBind) BatchSize() int { return conn.IdealBatchSize }
