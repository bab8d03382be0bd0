package cli

import (
	"net/netip"
	"slices"

	"github.com/spf13/cobra"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
)

// rangeFlags are the flags of `policy set` that keep mesh addresses from being given out.
type rangeFlags struct{ reserve, unreserve []string }

func (f *rangeFlags) bind(cmd *cobra.Command) {
	cmd.Flags().StringSliceVar(&f.reserve, "reserve", nil, "give no new machine a mesh address in this `range`, such as 100.100.0.0/16")
	cmd.Flags().StringSliceVar(&f.unreserve, "unreserve", nil, "stop reserving this `range`")
}

// editRanges adds the flags to an edit. It refuses to unreserve a part of a reserved range, since that would change nothing.
func (a *app) editRanges(edit *control.Edit, flags *rangeFlags) (err error) {
	if edit.Reserve, err = parseRanges(flags.reserve); err != nil {
		return err
	}
	if edit.Unreserve, err = parseRanges(flags.unreserve); err != nil || len(edit.Unreserve) == 0 {
		return err
	}
	authority, err := a.currentAuthority()
	if err != nil {
		return err
	}
	for _, part := range edit.Unreserve {
		if i := slices.IndexFunc(authority.Reserved, part.Overlaps); i >= 0 && !slices.Contains(authority.Reserved, part) {
			return control.Errorf(control.Invalid, "%s is not a reserved range, but %s is", part, authority.Reserved[i]).
				WithHint("unreserve that range, and reserve the parts that you want to keep")
		}
	}
	return nil
}

func parseRanges(texts []string) (ranges []netip.Prefix, _ error) {
	for _, text := range texts {
		part, err := netip.ParsePrefix(text)
		if err != nil || part != part.Masked() || part.Bits() <= trust.MeshPrefix.Bits() || !trust.MeshPrefix.Contains(part.Addr()) {
			return nil, control.Errorf(control.Invalid, "%q is not a part of %s, such as 100.100.0.0/16 or 100.100.2.136/32", text, trust.MeshPrefix)
		}
		ranges = append(ranges, part)
	}
	return ranges, nil
}
