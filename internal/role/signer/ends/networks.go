package ends

import "maps"

// networks groups the wired machines that have answered one call. Two are in one network if each says that the other is near.
// Packets cross a network untranslated, so its sites have different subnets, and a site's name means one site there.
type networks struct {
	of map[uint32]*network
	// said has the links that only one end has named so far.
	said map[[2]uint32]bool
}

type network struct {
	slots []uint32
	lans  map[[8]byte]bool
}

func (n *networks) add(slot uint32, m *machine) {
	if n.of == nil {
		n.of, n.said = map[uint32]*network{}, map[[2]uint32]bool{}
	}
	if n.of[slot] == nil && !m.mobile {
		n.of[slot] = &network{[]uint32{slot}, map[[8]byte]bool{m.lan: true}}
	}
}

func (n *networks) link(by, other uint32) {
	if !n.said[[2]uint32{other, by}] {
		n.said[[2]uint32{by, other}] = true
		return
	}
	delete(n.said, [2]uint32{other, by})
	large, small := n.of[by], n.of[other]
	if large == nil || small == nil || large == small {
		return
	} else if len(large.slots) < len(small.slots) {
		large, small = small, large
	}
	large.slots = append(large.slots, small.slots...)
	maps.Copy(large.lans, small.lans)
	for _, slot := range small.slots {
		n.of[slot] = large
	}
}

// has reports whether a machine has answered, and so has one of a site in its network.
func (n *networks) has(slot uint32, lan [8]byte) bool {
	return n.of[slot] != nil && n.of[slot].lans[lan]
}
