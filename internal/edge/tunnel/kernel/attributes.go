package kernel

import (
	"encoding/binary"
	"iter"

	"golang.org/x/sys/unix"
)

// attributesIn yields the type and value of each netlink attribute, up to any damage. The values are parts of data.
// The libraries' parsers allocate, which is most of the cost of reading a large routing table.
func attributesIn(data []byte) iter.Seq2[uint16, []byte] {
	return func(yield func(uint16, []byte) bool) {
		for len(data) >= unix.SizeofNlAttr {
			size := int(binary.NativeEndian.Uint16(data))
			kind := binary.NativeEndian.Uint16(data[2:]) &^ (unix.NLA_F_NESTED | unix.NLA_F_NET_BYTEORDER)
			if size < unix.SizeofNlAttr || size > len(data) || !yield(kind, data[unix.SizeofNlAttr:size:size]) {
				return
			}
			data = data[min(len(data), (size+unix.NLA_ALIGNTO-1)&^(unix.NLA_ALIGNTO-1)):]
		}
	}
}

// attribute follows a path through nested netlink attributes. It returns nil if there is none.
func attribute(data []byte, path ...uint16) []byte {
	if len(path) == 0 {
		return data
	}
	for kind, value := range attributesIn(data) {
		if kind == path[0] {
			return attribute(value, path[1:]...)
		}
	}
	return nil
}
