package sockets

import (
	"errors"
	"net"
	"net/netip"
	"strconv"
	"syscall"

	"golang.org/x/net/ipv4"
)

// TryWrite writes as much to a stream as it takes without waiting, and returns that count. The caller
// leaves the rest, and the finding of any error, to Write. A wrapper passes the call on by having this method.
func TryWrite(conn net.Conn, data []byte) (written int) {
	switch conn := conn.(type) {
	case *net.TCPConn:
		if raw, err := conn.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { written, _ = syscall.Write(int(fd), data) }) // the descriptor never blocks
		}
	case interface{ TryWrite([]byte) int }:
		written = conn.TryWrite(data)
	}
	return max(written, 0)
}

// HungUp reports whether the other end of a stream is known to have closed it, with nothing left to read.
func HungUp(conn net.Conn) (closed bool) {
	if conn, is := conn.(*net.TCPConn); is {
		if raw, err := conn.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) {
				n, _, err := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
				closed = n == 0 && err == nil || errors.Is(err, syscall.ECONNRESET)
			})
		}
	}
	return closed
}

// TrySend sends one datagram to many addresses in few system calls, until the socket is full. It returns how many it is done with,
// which includes those that cannot be reached. No other write may be under way. A wrapper passes the call on by having this method.
func TrySend(conn PacketConn, datagram []byte, to []netip.AddrPort) (done int) {
	switch conn := conn.(type) {
	case *net.UDPConn:
		return sendBatch(conn, batchOf(datagram, to))
	case interface {
		TrySend([]byte, []netip.AddrPort) int
	}:
		return conn.TrySend(datagram, to)
	}
	return 0
}

func batchOf(datagram []byte, to []netip.AddrPort) []ipv4.Message {
	messages, buffers := make([]ipv4.Message, len(to)), [][]byte{datagram}
	for i, address := range to {
		messages[i] = ipv4.Message{Buffers: buffers, Addr: net.UDPAddrFromAddrPort(OnWire(address))}
	}
	return messages
}

func sendBatch(conn *net.UDPConn, messages []ipv4.Message) (done int) {
	batches := ipv4.NewPacketConn(conn) // its batches serve either version of IP
	for done < len(messages) {
		sent, err := batches.WriteBatch(messages[done:], syscall.MSG_DONTWAIT)
		if errors.Is(err, syscall.EAGAIN) {
			break
		}
		if err != nil && messages[done].OOB != nil { // the host may have lost that source address
			messages[done].OOB = nil
			continue
		}
		done += max(sent, 1)
	}
	return done
}

// TryReceive returns a datagram that has already arrived, if there is one. A wrapper passes the call on by having this method.
func TryReceive(conn PacketConn, buffer []byte) (size int, from netip.AddrPort, ok bool) {
	switch conn := conn.(type) {
	case *net.UDPConn:
		size, _, from = receiveNow(conn, buffer, nil)
		return size, from, from.IsValid()
	case interface {
		TryReceive([]byte) (int, netip.AddrPort, bool)
	}:
		return conn.TryReceive(buffer)
	}
	return 0, netip.AddrPort{}, false
}

// receiveNow returns no sender if nothing has arrived. The control messages are put in room.
func receiveNow(conn *net.UDPConn, buffer, room []byte) (size int, control []byte, from netip.AddrPort) {
	var source syscall.Sockaddr
	var used int
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { size, used, _, source, _ = syscall.Recvmsg(int(fd), buffer, room, 0) }) // the next read finds any error
	}
	switch source := source.(type) {
	case *syscall.SockaddrInet4:
		return size, room[:used], netip.AddrPortFrom(netip.AddrFrom4(source.Addr), uint16(source.Port))
	case *syscall.SockaddrInet6:
		ip := netip.AddrFrom16(source.Addr)
		if source.ZoneId != 0 {
			ip = ip.WithZone(strconv.Itoa(int(source.ZoneId)))
		}
		return size, room[:used], netip.AddrPortFrom(ip, uint16(source.Port))
	}
	return 0, nil, netip.AddrPort{}
}
