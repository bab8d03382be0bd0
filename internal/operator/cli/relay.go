package cli

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/meshdns"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/selection"
)

// defaultRelayPort follows an agent's ports for links and for WireGuard.
const defaultRelayPort = 7413

func init() { register(groupSetUp, (*app).relayCommand) }

func (a *app) relayCommand() *cobra.Command {
	return a.family(&cobra.Command{Use: "relay", Aliases: []string{"relays"}, Short: "Name the members that relay for machines behind NAT"},
		(*app).relayList, (*app).relayAdd, (*app).relayRemove)
}

func (a *app) relayAdd() *cobra.Command {
	var addresses []string
	cmd := &cobra.Command{
		Use:   "add MACHINE",
		Short: "Propose a member as a relay, or change its addresses (on a signer)",
		Long: `Propose a member as a relay, or change its addresses. Run it on a signer.

Once the change is sealed, the machine's agent opens each port for TCP, and the
first for UDP too. Every site must be able to reach one of the addresses. A relay
can delay or drop traffic and sees who calls whom, but cannot read or admit anything.`,
		Example: "  meshlock relay add hub1\n  meshlock relay add hub2 --address 203.0.113.9:7413 --address 203.0.113.9:443\n  meshlock relay add hub3 --address hub3.example.com:7413",
		Args:    cobra.ExactArgs(1),
		RunE: a.run(func(args []string) error {
			m, err := a.findRelay("relay add", args[0], true)
			if err != nil {
				return err
			}
			if m.State != control.StateTrusted {
				return control.Errorf(control.Refused, "%s cannot relay: it is %s", m.Name, m.State)
			} else if ends := m.Ends(); ends != "" {
				return control.Errorf(control.Refused, "%s cannot relay: it ends %s, with no approval", m.Name, ends).WithHint("name a machine that joined with no --member-for or --ephemeral")
			}
			relay, err := parseRelayAddresses(addresses, m.Address.Addr())
			if err != nil {
				return err
			}
			relay.Machine = m.Target()
			return a.propose(control.Draft{Edit: control.Edit{SetRelays: []trust.Relay{relay}}})
		}),
	}
	cmd.Flags().StringSliceVar(&addresses, "address", nil,
		fmt.Sprintf("a `host:port` at which others reach it, with an IP address or a DNS name, or :port for its own IP address; up to %d (default :%d)", trust.MaxRelayAddresses, defaultRelayPort))
	return a.withDryRun(cmd)
}

// parseRelayAddresses returns a relay without its machine. A port that is given only with a DNS name goes with the machine's own IP address.
func parseRelayAddresses(texts []string, own netip.Addr) (relay trust.Relay, _ error) {
	if len(texts) == 0 {
		return trust.Relay{Addresses: []netip.AddrPort{netip.AddrPortFrom(own, defaultRelayPort)}}, nil
	}
	for _, text := range texts {
		host, port, _ := net.SplitHostPort(text)
		name := strings.TrimSuffix(trust.FoldName(host), ".")
		named := trust.IsHostName(name)
		if host == "" || named {
			host = own.String()
		}
		address, err := netip.ParseAddrPort(net.JoinHostPort(host, port))
		if err != nil || trust.CheckAddress(address) != nil {
			return relay, invalid("--address %q is not an IP address or a DNS name, and a port, that others can dial", text).WithHint("for example 203.0.113.9:7413, hub.example.com:7413, or :443")
		}
		if _, inMesh := meshdns.CutDomain(name); inMesh || address.Addr() != own && trust.MeshPrefix.Contains(address.Addr()) {
			return relay, invalid("--address %q is a mesh address, and a relay must be reached from outside the mesh", text).WithHint("give its public address, or :%d for its own", address.Port())
		}
		if named && cmp.Or(relay.Host, name) != name {
			return relay, invalid("a relay can have only one DNS name, and --address gives %s and %s", relay.Host, name)
		} else if named {
			relay.Host = name
		}
		if !slices.Contains(relay.Addresses, address) {
			relay.Addresses = append(relay.Addresses, address)
		}
	}
	if len(relay.Addresses) > trust.MaxRelayAddresses {
		return relay, invalid("a relay can have at most %d addresses", trust.MaxRelayAddresses)
	}
	return relay, nil
}

func (a *app) findRelay(command, text string, takeReplacement bool) (control.Machine, error) {
	chosen, err := a.readSelection([]string{text}, machineFile{})
	if err != nil {
		return control.Machine{}, err
	}
	machines, err := a.service(a.ledger()).Find(a.ctx, chosen)
	if err != nil {
		return control.Machine{}, err
	}
	return machines[0], a.service(a.ledger()).RefuseDoubtful(chosen, selection.Action{Command: command, Verb: "affect", Done: "proposed"}, takeReplacement)
}

func (a *app) relayRemove() *cobra.Command {
	return a.withDryRun(&cobra.Command{
		Use:   "remove MACHINE",
		Short: "Propose to stop relaying through a machine, which stays a member (on a signer)",
		Args:  cobra.ExactArgs(1),
		RunE: a.run(func(args []string) error {
			identity, err := a.relayToRemove(args[0])
			if err != nil {
				return err
			}
			return a.propose(control.Draft{Edit: control.Edit{DropRelays: []trust.PublicKey{identity}}})
		}),
	})
}

// relayToRemove returns the identity by which the settings know the machine that a text means.
func (a *app) relayToRemove(text string) (identity trust.PublicKey, _ error) {
	relays, err := a.listRelays()
	if err != nil || identity.UnmarshalText([]byte(text)) == nil && slices.ContainsFunc(relays, func(r listedRelay) bool { return r.Identity == identity }) {
		return identity, err
	}
	m, err := a.findRelay("relay remove", text, !a.yes)
	if i := slices.IndexFunc(relays, func(r listedRelay) bool { return r.Identity == m.Identity || r.Is(&m) }); i >= 0 {
		return relays[i].Identity, err
	}
	for _, r := range relays {
		if trust.FoldName(composed(r.Name)) == trust.FoldName(composed(text)) || r.meshIP.String() == text {
			return identity, control.Errorf(control.Refused, "%q no longer means the relay that is listed so; nothing was proposed", text).
				WithHint("run `meshlock relay remove --yes %s`", r.Identity)
		}
	}
	return m.Identity, err
}

type listedRelay struct {
	Name  string `json:"name"`
	State string `json:"state"`
	control.Relay
	meshIP netip.Addr
}

func (a *app) listRelays() ([]listedRelay, error) {
	authority, err := a.currentAuthority()
	if err != nil {
		return nil, err
	}
	listed := make([]listedRelay, len(authority.Relays))
	for i, relay := range authority.Relays {
		machines, err := a.service(a.ledger()).Find(a.ctx, selection.Of(relay.Identity.String()))
		if listed[i].Relay = relay; err == nil {
			listed[i].Name, listed[i].State, listed[i].meshIP = machines[0].Name, machines[0].State, machines[0].MeshIP
			if !machines[0].Gone() && !relay.Is(&machines[0]) {
				listed[i].State = "lapsed"
				a.note("%s has been reinstated, and relays only once `meshlock relay add` has been approved again.", machines[0].Name)
			}
		} else if !control.Is(err, control.NotFound) {
			return nil, err
		}
	}
	return listed, nil
}

func (a *app) relayList() *cobra.Command {
	return a.withLocal(&cobra.Command{
		Use:   "list",
		Short: "List the relays that the log names (on a signer or replica)",
		Args:  cobra.NoArgs,
		RunE: a.run(func([]string) error {
			listed, err := a.listRelays()
			if err != nil {
				return err
			}
			return a.print(listed, func() {
				table := a.table("NAME", "STATE", "ADDRESSES", "IDENTITY")
				for _, relay := range listed {
					table.Row(cmp.Or(relay.Name, "-"), cmp.Or(relay.State, "-"), relay.places(), relay.Identity)
				}
				table.Flush()
			})
		}),
	})
}

func (r listedRelay) places() string {
	named := trust.Relay{Addresses: r.Addresses, Host: r.Host}
	return strings.Join(named.Places(), ",")
}

// describePath says how a ping went.
func describePath(via *control.Via) string {
	switch {
	case via == nil:
		return "direct"
	case via.UDP:
		return fmt.Sprintf("through the relay %s at %s", via.Name, via.Address)
	}
	return fmt.Sprintf("through the relay %s at %s, by TLS", via.Name, via.Address)
}
