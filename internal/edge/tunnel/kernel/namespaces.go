package kernel

import (
	"errors"
	"net/netip"
	"slices"

	nl "github.com/mdlayher/netlink"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// A namespace is the interfaces and IPv4 addresses of another network namespace.
type namespace struct {
	links     []netlink.Link
	addresses []netip.Addr
}

// readNamespaces leaves out those that have gone, or that the kernel keeps from this process. It enters none, which would take CAP_SYS_ADMIN.
func readNamespaces(cables map[cableEnd]string) (map[int]namespace, error) {
	socket, err := nl.Dial(unix.NETLINK_ROUTE, &nl.Config{Strict: true}) // else the kernel lists the host's own addresses
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	inside := map[int]namespace{}
	for end := range cables {
		if _, done := inside[end.namespace]; done {
			continue
		}
		switch n, err := readNamespace(socket, end.namespace); {
		case err == nil:
			inside[end.namespace] = n
		case !errors.Is(err, unix.EINVAL) && !errors.Is(err, unix.EACCES):
			return nil, err
		}
	}
	return inside, nil
}

func readNamespace(socket *nl.Conn, id int) (n namespace, err error) {
	dump := func(kind nl.HeaderType, head []byte, target uint16) []nl.Message {
		attributes := nl.NewAttributeEncoder()
		attributes.Int32(target, int32(id))
		encoded, _ := attributes.Encode() // a number always can be
		answers, failed := socket.Execute(nl.Message{Header: nl.Header{Type: kind, Flags: nl.Request | nl.Dump}, Data: append(head, encoded...)})
		if slices.ContainsFunc(answers, func(m nl.Message) bool { return m.Header.Flags&nl.DumpInterrupted != 0 }) {
			failed = netlink.ErrDumpInterrupted
		}
		err = errors.Join(err, failed)
		return answers
	}
	for _, answer := range dump(unix.RTM_GETLINK, make([]byte, unix.SizeofIfInfomsg), unix.IFLA_TARGET_NETNSID) {
		link, failed := netlink.LinkDeserialize(nil, answer.Data)
		n.links, err = append(n.links, link), errors.Join(err, failed)
	}
	head := [unix.SizeofIfAddrmsg]byte{unix.AF_INET}
	for _, answer := range dump(unix.RTM_GETADDR, head[:], unix.IFA_TARGET_NETNSID) {
		if address := ipOf(attribute(answer.Data[min(len(head), len(answer.Data)):], unix.IFA_LOCAL)); address.Is4() {
			n.addresses = append(n.addresses, address)
		}
	}
	return n, err
}
