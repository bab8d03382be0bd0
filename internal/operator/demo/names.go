package demo

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"meshlock/internal/edge/meshdns"
)

// lookUp asks till's agent as any program would.
func (d *demo) lookUp(ctx context.Context, name string) ([]netip.Addr, error) {
	resolver := net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, d.till.At(dnsPort))
	}}
	return resolver.LookupNetIP(ctx, "ip4", name+".")
}

// resolve follows the revocation of laptop.
func (d *demo) resolve(ctx context.Context) error {
	server, laptop, want := meshdns.NameOf(d.server.Name), meshdns.NameOf(d.laptop.Name), d.machines[d.server].MeshIP
	found, err := d.lookUp(ctx, server)
	if err != nil {
		return err
	} else if !slices.Equal(found, []netip.Addr{want}) {
		return fmt.Errorf("%s resolves to %v, and not to %s", server, found, want)
	}
	_, err = d.lookUp(ctx, laptop)
	if failure, failed := errors.AsType[*net.DNSError](err); !failed || !failure.IsNotFound {
		return errors.Join(errors.New("the revoked machine's name was not denied"), err)
	}
	d.Say("till resolved %s to %s from its own verified state. %s no longer resolves.", server, want, laptop)
	return nil
}
