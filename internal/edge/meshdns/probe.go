package meshdns

import (
	"context"
	"fmt"
	"net/netip"

	"github.com/miekg/dns"
)

// Probe looks the Domain up as a program does, by "udp" or "tcp", and fails unless the answer is an agent's.
func Probe(ctx context.Context, network string, resolvers []netip.AddrPort) error {
	err := errNoResolver
	for _, resolver := range resolvers {
		var reply *dns.Msg
		if reply, err = askForDomain(ctx, network, resolver); err != nil {
			continue
		}
		if len(reply.Answer) == 1 && dns.IsDuplicate(reply.Answer[0], startOf(Domain+".")) {
			return nil
		}
		if err = fmt.Errorf("%s has answered in the agent's place", resolver.Addr()); !passesOver(reply.Rcode) {
			break
		}
	}
	return err
}

func askForDomain(ctx context.Context, network string, resolver netip.AddrPort) (*dns.Msg, error) {
	client := dns.Client{Net: network, Timeout: patience}
	conn, err := client.DialContext(ctx, resolver.String())
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	reply, _, err := client.ExchangeWithConn(new(dns.Msg).SetQuestion(Domain+".", dns.TypeSOA), conn)
	return reply, err
}
