package daemon

import (
	"context"
	"time"

	"meshlock/internal/edge/tunnel/kernel"
	"meshlock/internal/operator/control"
)

// loginTime is how long a person has to log in to a visited network.
const loginTime = 5 * time.Minute

// A login is a person's word that some addresses on one uplink mean that network's login page, and no machine.
type login struct {
	uplink kernel.Uplink
	// until has no monotonic reading, so that it passes while a laptop sleeps.
	until time.Time
	// applied takes the visit in which the login has come into force.
	applied chan visit
}

func (l login) holdsOn(uplink kernel.Uplink) bool {
	left := time.Until(l.until)
	return uplink == l.uplink && 0 < left && left <= loginTime
}

func (d *agentDaemon) openLoginPage(ctx context.Context, _ control.None) (control.LoginPage, error) {
	v, err := awaitEnrolled(ctx, d, func(m *machine, done func(*visitor, error)) { done(m.mesh.visitor, nil) })
	if err != nil {
		return control.LoginPage{}, err
	}
	if v == nil || v.device.Health().Uplink == (kernel.Uplink{}) {
		return control.LoginPage{}, control.Errorf(control.Refused, "the mesh takes no address of this host's network, so it hides no login page")
	}
	l := login{v.device.Health().Uplink, time.Now().Add(loginTime).Round(0), make(chan visit, 1)}
	select {
	case v.logins <- l:
	case <-ctx.Done():
		return control.LoginPage{}, ctx.Err()
	}
	now := <-l.applied
	page := control.LoginPage{Device: l.uplink.Device, Until: l.until, Taken: now.takenPorts()}
	if now.gatewayIsWebServer {
		page.Withheld = now.uplink.Gateway
	}
	return page, nil
}
