package feed

import "meshlock/internal/core/trust"

// pushToHosts has a server send blocks at once to the depots that they admit machines to, since
// a machine serves a newcomer only when its own head lists it. Other depots wait for the next wave.
func (f *Feed) pushToHosts(applied []trust.Applied) {
	directory := f.directory()
	if directory == nil {
		return
	}
	depots := map[string]bool{}
	for i := range applied {
		for _, effect := range applied[i].Effects {
			if effect.Old == nil && effect.New != nil {
				depots[effect.New.Depot] = true
			}
		}
	}
	if len(depots) > 0 {
		f.push(func(p *peer) bool {
			k := directory.ByIdentity(p.Link.Peer())
			return p.Follower != 0 && k != nil && depots[k.Depot] && f.mayLeadWave(p)
		})
	}
}
