package cli

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"meshlock/internal/core/trust"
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
		Example: "  meshlock relay add hub1\n  meshlock relay add hub2 --address 203.0.113.9:7413 --address 203.0.113.9:443",
		Args:    cobra.ExactArgs(1),
		RunE: a.run(func(args []string) error {
			m, err := a.findRelay("relay add", args[0], true)
			if err != nil {
				return err
			}
			if m.State != control.StateTrusted {
				return control.Errorf(control.Refused, "%s cannot relay: it is %s", m.Name, m.State)
			}
			relay := trust.Relay{Machine: m.Target()}
			if relay.Addresses, err = parseRelayAddresses(addresses, m.Address.Addr()); err != nil {
				return err
			}
			return a.propose(control.Draft{Edit: control.Edit{SetRelays: []trust.Relay{relay}}})
		}),
	}
	cmd.Flags().StringSliceVar(&addresses, "address", nil,
		fmt.Sprintf("an `ip:port` at which others reach it, or :port for its own IP address; up to %d (default :%d)", trust.MaxRelayAddresses, defaultRelayPort))
	return a.withDryRun(cmd)
}

func parseRelayAddresses(texts []string, own netip.Addr) (addresses []netip.AddrPort, _ error) {
	if len(texts) == 0 {
		return []netip.AddrPort{netip.AddrPortFrom(own, defaultRelayPort)}, nil
	}
	for _, text := range texts {
		whole := text
		if strings.HasPrefix(text, ":") {
			whole = strings.TrimSuffix(netip.AddrPortFrom(own, 0).String(), ":0") + text
		}
		address, err := netip.ParseAddrPort(whole)
		if err != nil || trust.CheckAddress(address) != nil {
			return nil, invalid("--address %q is not an IP address and a port that others can dial", text).WithHint("for example 203.0.113.9:7413, or :443")
		}
		if ip := address.Addr(); ip != own && trust.MeshPrefix.Contains(ip) {
			return nil, invalid("--address %q is a mesh address, and a relay must be reached from outside the mesh", text).WithHint("give its public address, or :%d for its own", address.Port())
		}
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	if len(addresses) > trust.MaxRelayAddresses {
		return nil, invalid("a relay can have at most %d addresses", trust.MaxRelayAddresses)
	}
	return addresses, nil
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
	if i := slices.IndexFunc(relays, func(r listedRelay) bool { return r.Is(&m) }); i >= 0 {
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
					table.Row(cmp.Or(relay.Name, "-"), cmp.Or(relay.State, "-"), joinAddresses(relay.Addresses), relay.Identity)
				}
				table.Flush()
			})
		}),
	})
}

func joinAddresses(addresses []netip.AddrPort) string {
	texts := make([]string, len(addresses))
	for i, address := range addresses {
		texts[i] = address.String()
	}
	return strings.Join(texts, ",")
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
