package replica

import (
	"slices"

	"meshlock/internal/core/trust"
)

// Two hosts may run one replica's key, as when the old host of a moved replica boots again. They are told apart
// by their boot numbers. Only one is heard: the one at the replica's address or, until a dial has shown which that is, the first.

const (
	// twinTicks is the silence after which a run gives way to another of its key.
	twinTicks        = 6
	twinWarningTicks = 60 * ticksPerSecond
)

// linkTo returns the latest link of a signer, or of the run of a replica that is heard, or nil.
func (l *links) linkTo(key trust.PublicKey) *conn {
	var chosen *conn
	for _, c := range l.named {
		if c.key == key && (chosen == nil || !l.outranks(chosen, c)) {
			chosen = c
		}
	}
	return chosen
}

// outranks reports whether a link is of another run than a newer one, and is to be heard in its place.
func (l *links) outranks(older, newer *conn) bool {
	switch {
	case older.boot == 0 || older.boot == newer.boot:
		return false
	case l.running(older) != l.running(newer):
		return l.running(older)
	}
	return l.atAddress(older) || !l.atAddress(newer)
}

func (l *links) running(c *conn) bool { return l.r.ticks <= c.heard+twinTicks }

func (l *links) atAddress(c *conn) bool {
	return c.boot != 0 && slices.ContainsFunc(l.targets, func(t *target) bool { return t.Key == c.key && t.boot == c.boot })
}

// isTwin reports whether a link is of a run that is not heard.
func (l *links) isTwin(c *conn) bool {
	return c.role == roleReplica && c.boot != 0 && c.boot != l.linkTo(c.key).boot
}

// inDoubt reports whether two runs of a key are linked, and neither is known to be at its address.
func (l *links) inDoubt(key trust.PublicKey) bool {
	return !l.atAddress(l.linkTo(key)) && slices.ContainsFunc(l.named, func(c *conn) bool { return c.key == key && l.isTwin(c) })
}

// noteBoot takes the boot number that a replica gives first of all on each link.
func (l *links) noteBoot(c *conn, boot uint64) {
	if c.boot == boot {
		return
	}
	before := l.linkTo(c.key)
	if c.boot = boot; c.dialled != nil {
		c.dialled.boot = boot
	}
	if l.closeSurplus(c); l.linkTo(c.key) != before {
		l.r.replicaLinked(c.key)
	}
}

// twins returns the addresses of the runs that are not heard.
func (l *links) twins() (addresses []string) {
	for _, c := range l.named {
		if l.isTwin(c) && l.hears(c) {
			addresses = append(addresses, c.link.Remote().Addr().String())
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}
