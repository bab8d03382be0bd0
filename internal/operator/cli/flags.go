package cli

import (
	"errors"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// A singleValue refuses to replace what the command line has already given.
type singleValue struct {
	pflag.Value
	given *string
}

func (v *singleValue) Set(text string) error {
	if v.given != nil && *v.given != text {
		return errors.New("it takes one value, and was already given another")
	}
	v.given = &text
	return v.Value.Set(text)
}

// refuseSecondValues guards the flags of all commands below one, except the flags that collect their values.
// It leaves the parent's own alone, so a wrapper's --dir and --timeout can be overridden.
func refuseSecondValues(parent *cobra.Command) {
	for _, cmd := range parent.Commands() {
		cmd.Flags().VisitAll(func(f *pflag.Flag) {
			if _, collects := f.Value.(pflag.SliceValue); !collects {
				f.Value = &singleValue{Value: f.Value}
			}
		})
		refuseSecondValues(cmd)
	}
}
