package replica

import (
	"slices"

	"meshlock/internal/core/supersede"
	"meshlock/internal/core/trust"
)

// postdatedTicks is the time that a machine needs to show its branch, once its denials have come.
const postdatedTicks = 3 * ticksPerSecond

// sealable returns the denials for the next block. Sealing a postdated one ends all its signer's denials for good. An honest
// denial looks postdated if it follows a refill on a lost branch, so such denials wait until no branch has turned up.
func (g *reign) sealable() []trust.Update {
	updates := g.feed.Denials().Sealable()
	if len(updates) > 0 {
		updates = g.withoutReleased(updates)
	}
	postdated := func(u trust.Update) bool { return u.Kind == trust.KindDenial && g.head().Summary.Postdated(u.Denial) }
	switch {
	case !slices.ContainsFunc(updates, postdated):
		g.postdatedUntil = 0
	case g.postdatedUntil == 0, g.feed.Contested():
		g.postdatedUntil = g.ticks + postdatedTicks
	}
	if g.ticks < g.postdatedUntil {
		return slices.DeleteFunc(updates, postdated)
	}
	return updates
}

// withoutReleased leaves out the denials that a rival branch has released. They stay in force until approvers have repeated the release.
func (g *reign) withoutReleased(updates []trust.Update) []trust.Update {
	for _, rival := range g.feed.Rivals() {
		for _, id := range supersede.Unreleased(&g.head().Trail, &rival.Trail) {
			updates = slices.DeleteFunc(updates, func(u trust.Update) bool { return u.Kind == trust.KindDenial && u.Signer == id })
		}
	}
	return updates
}
