package kernel

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"meshlock/internal/core/trust"
)

// The agent cannot enter a container's network namespace, so it cannot destroy a socket there. It can list those
// sockets, because any user may read /proc/PID/net. A virtual machine's sockets cannot be listed.

// A namespaceID tells the network namespaces that exist at one time apart. It is the inode of a file in /proc/PID/net.
type namespaceID uint32

// A socketKey is a socket's protocol and its two ends, as its own namespace sees them.
type socketKey struct {
	protocol uint8
	ends     origin
}

// A guestSocket is a socket of another network namespace that is connected to a mesh address.
type guestSocket struct {
	socketKey
	namespace namespaceID
	// inode tells the socket from a later one with the same ends. It is zero for a TCP socket that no program holds.
	inode uint32
}

// namespaceOf takes a process's folder in /proc. It returns zero if the process has ended.
func namespaceOf(process string) namespaceID {
	var file unix.Stat_t
	_ = unix.Stat(filepath.Join(process, "net", "udp"), &file)
	return namespaceID(file.Ino)
}

// otherNamespaces returns the folder of one process in each network namespace but the agent's.
func otherNamespaces() map[namespaceID]string {
	processes := map[namespaceID]string{}
	entries, _ := os.ReadDir("/proc") // a part is better than none
	for _, entry := range slices.Backward(entries) {
		if first := entry.Name()[0]; '0' <= first && first <= '9' {
			process := filepath.Join("/proc", entry.Name())
			processes[namespaceOf(process)] = process
		}
	}
	delete(processes, 0)
	delete(processes, namespaceOf("/proc/thread-self"))
	return processes
}

// guestSockets lists the sockets of every namespace whose packets the host may forward.
func guestSockets() (sockets []guestSocket) {
	if !forwardsAnything() {
		return nil
	}
	for id, process := range otherNamespaces() {
		sockets = slices.Concat(sockets, socketsOf(process, id, unix.IPPROTO_UDP), socketsOf(process, id, unix.IPPROTO_TCP))
	}
	return sockets
}

// socketsOf lists one protocol's sockets in the namespace of a process.
func socketsOf(process string, id namespaceID, protocol uint8) (sockets []guestSocket) {
	files, err := procfs.NewFS(process)
	if err != nil {
		return nil
	}
	var rows procfs.NetIPSocket
	if protocol == unix.IPPROTO_UDP {
		four, _ := files.NetUDP()
		six, _ := files.NetUDP6() // a kernel may lack IPv6
		rows = procfs.NetIPSocket(append(four, six...))
	} else {
		four, _ := files.NetTCP() //nolint:staticcheck // netlink, which it recommends, cannot see into another namespace
		six, _ := files.NetTCP6() //nolint:staticcheck // the same
		rows = procfs.NetIPSocket(append(four, six...))
	}
	for _, row := range rows {
		from, to := ipOf(row.LocalAddr), ipOf(row.RemAddr)
		if unended&(1<<row.St) != 0 && from.Is4() && !trust.MeshPrefix.Contains(from) && trust.MeshPrefix.Contains(to) {
			ends := originOf(netip.AddrPortFrom(from, uint16(row.LocalPort)), netip.AddrPortFrom(to, uint16(row.RemPort)))
			sockets = append(sockets, guestSocket{socketKey{protocol, ends}, id, uint32(row.Inode)})
		}
	}
	return sockets
}
