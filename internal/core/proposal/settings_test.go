package proposal

import (
	"net/netip"
	"reflect"
	"slices"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func TestApproversAreToldOfEachSetting(t *testing.T) {
	before := trusttest.New(1, 4, trusttest.ThirdRules).State.Summary
	before.Extension.Settings = trust.Settings{}
	every := reflect.ValueOf(trust.Settings{
		Binds: true, OldAgentsEnded: true, FixedReturns: true, ReturnsPerDay: 3, Reserved: []netip.Prefix{netip.MustParsePrefix("100.64.9.0/24")},
		Relays: []trust.Relay{{Addresses: []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7411")}}},
		Tags:   []trust.Tag{{Name: "till", Granters: []trust.SignerID{0, 60}}}, AccessRules: trust.Hash{1}, ExpireAfter: 86400, ExpireRate: 20,
	})
	told := DescribeChange(&before, &trust.Change{Authority: before.Authority.Next(), Settings: new(trust.Settings)})
	for i := range every.NumField() {
		if !every.Type().Field(i).IsExported() {
			continue // the bytes that AccessRules is the hash of
		}
		change := &trust.Change{Authority: before.Authority.Next(), Settings: new(trust.Settings)}
		reflect.ValueOf(change.Settings).Elem().Field(i).Set(every.Field(i))
		lines := DescribeChange(&before, change)
		if len(lines) != 1 || slices.Contains(told, lines[0]) {
			t.Errorf("a change of %s is described as %q", every.Type().Field(i).Name, lines)
		}
		told = append(told, lines...)
	}
}
