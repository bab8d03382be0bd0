package replica

import (
	"meshlock/internal/protocol/bulletin"
	"meshlock/internal/protocol/wire"
)

// Bulletins returns what the machines have said of themselves, to read.
func (r *Replica) Bulletins() *bulletin.Exchange { return r.bulletins }

// postBulletin stores a machine's bulletin. A replica that the others do not listen to could not pass it on.
func (r *Replica) postBulletin(w waiter, news wire.Bulletin) {
	kept := func(later *wire.Bulletin) { w.conn.send(&wire.BulletinKept{Tag: w.tag, Later: later}) }
	switch {
	case !r.affordable(w, 0) || !r.canSearch(w):
	case !r.group.IsMember(r.cfg.Key):
		r.pushBack(w, "this is not one of the coordinator's replicas")
	case !r.bulletins.Post(w.conn.key, news, kept):
		r.pushBack(w, "the replica's head gives that bulletin no place")
	}
}
