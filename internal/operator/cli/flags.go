package cli

import (
	"errors"
	"math/big"
	"strings"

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

// A decimal is a whole number in base 10. By itself pflag takes a leading zero to mean base 8.
type decimal struct{ pflag.Value }

func (v decimal) Set(text string) error {
	number, valid := new(big.Int).SetString(text, 10)
	if !valid {
		return errors.New("it takes a whole decimal number")
	}
	return v.Value.Set(number.String())
}

// guardFlags guards the flags of all commands below one, except the flags that collect their values.
// It leaves the parent's own alone, so a wrapper's --dir and --timeout can be overridden.
func guardFlags(parent *cobra.Command) {
	for _, cmd := range parent.Commands() {
		cmd.Flags().VisitAll(func(f *pflag.Flag) {
			if _, collects := f.Value.(pflag.SliceValue); !collects {
				if strings.HasPrefix(strings.TrimPrefix(f.Value.Type(), "u"), "int") {
					f.Value = decimal{f.Value}
				}
				f.Value = &singleValue{Value: f.Value}
			}
		})
		guardFlags(cmd)
	}
}

// oneOutputFile checks the arguments of a command that writes a file, and cannot write to standard output.
func oneOutputFile(cmd *cobra.Command, args []string) error {
	if len(args) == 1 && args[0] == "-" {
		return invalid("this cannot go to standard output: give the name of a file")
	}
	return cobra.ExactArgs(1)(cmd, args)
}
