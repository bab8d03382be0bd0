package service

import (
	"errors"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
)

func TestAMachineWhoseFormerParentsAreRevokedOrMuteDoesNotSeemOff(t *testing.T) {
	for _, c := range []struct {
		name            string
		revoked, silent []uint32
		age             time.Duration
		unlisted        error
		off             int
	}{
		{name: "one root is revoked and the other hangs", revoked: []uint32{0}, silent: []uint32{1, 3, 4}, off: 1},
		{name: "both roots are revoked", revoked: []uint32{0, 1}, silent: []uint32{3, 4}},
		{name: "the other root answers", revoked: []uint32{0}, silent: []uint32{3, 4}, off: 2},
		{name: "a leaf is revoked", revoked: []uint32{5}, silent: []uint32{1, 3, 4}, off: 3},
		{name: "the revocation is old", revoked: []uint32{0}, silent: []uint32{1, 3, 4}, age: time.Hour, off: 3},
		{name: "the depot cannot be listed", revoked: []uint32{5}, silent: []uint32{3}, unlisted: errors.New("down")},
	} {
		var depot, refused control.Machines
		for slot := range uint32(6) {
			depot = append(depot, control.Machine{Depot: "Leeds", Slot: slot, Identity: trust.PublicKey{byte(slot)}})
		}
		for _, slot := range c.revoked {
			depot[slot].State, depot[slot].Revoked = control.StateRevoked, &control.Revoked{Time: time.Now().Add(-c.age)}
			refused = append(refused, depot[slot])
		}
		var fleet control.Fleet
		for _, slot := range c.silent {
			fleet.Listed = append(fleet.Listed, control.MachineReport{Depot: "leeds", Identity: depot[slot].Identity, Answer: control.Silent, SiteConfirmed: true})
		}
		newFormerTrees(refused, func(string) (control.Machines, error) { return depot, c.unlisted }).markStranded(&fleet)
		if e := sortOut(&fleet, true); len(e.Off) != c.off || e.Complete != (c.off == len(c.silent)) {
			t.Errorf("%s: %+v", c.name, e)
		}
	}
}
