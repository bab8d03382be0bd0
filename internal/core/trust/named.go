package trust

import "meshlock/internal/core/roster"

// Named returns the slots of the machines that are bound to a name. Only machines from before bindings can share one.
// Complete says that no other machine can have the name: the newest checkpoint is whole, and each of its machines is bound.
func (s *Sight) Named(name roster.NameHash) (slots []uint32, complete bool) {
	complete = s.Known.Whole()
	for layer := s; layer != nil; layer = layer.earlier {
		found, unbound := layer.Known.Named(name)
		complete = complete && !unbound
		for _, slot := range found {
			if s.At(slot) == layer {
				slots = append(slots, slot)
			}
		}
	}
	return slots, complete
}
