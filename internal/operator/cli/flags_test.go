package cli

import (
	"errors"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
)

func TestNoCommandsFlagDropsAnEarlierValue(t *testing.T) {
	values := map[string][2]string{"bool": {"true", "false"}, "duration": {"1h", "2h"}}
	var visit func(*cobra.Command)
	visit = func(parent *cobra.Command) {
		for _, cmd := range parent.Commands() {
			cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
				pair, special := values[f.Value.Type()]
				if !special {
					pair = [2]string{"1", "2"}
				}
				_, collects := f.Value.(pflag.SliceValue)
				if errors.Join(f.Value.Set(pair[0]), f.Value.Set(pair[0])) != nil {
					t.Errorf("%s --%s does not take the same value twice", cmd.CommandPath(), f.Name)
				}
				if err := f.Value.Set(pair[1]); (err == nil) != collects {
					t.Errorf("%s --%s answers a second value with %v", cmd.CommandPath(), f.Name, err)
				}
			})
			visit(cmd)
		}
	}
	visit(Root())
}

func TestAFlagThatWouldBeIgnoredIsRefused(t *testing.T) {
	run := standIn(t, home.Signer, func(*control.Server) {})
	for line, want := range map[string]string{
		"token withdraw --token-file a --token-file b":        "takes one value",
		"revoke --csv a --csv b":                              "takes one value",
		"revoke-keys s --cut-off 1 --keep-csv a --keep-csv b": "takes one value",
		"revoke-keys s --cut-off 1 --keep-csv=":               "--keep-csv is empty",
		"token withdraw imaging --token-file=":                "--token-file is empty",
		"approve abcd --genesis g":                            "go with --offline",
		"approve abcd --passphrase-file p":                    "go with --offline",
	} {
		if code, said := run(append(strings.Fields(line), "--yes")...); code != 2 || !strings.Contains(said, want) {
			t.Errorf("%s: exit code %d: %s", line, code, said)
		}
	}
}

func TestAWrappersDirectoryAndTimeoutCanBeOverridden(t *testing.T) {
	root := Root()
	for _, name := range []string{"dir", "timeout"} {
		if err := errors.Join(root.PersistentFlags().Set(name, "1s"), root.PersistentFlags().Set(name, "2s")); err != nil {
			t.Error(err)
		}
	}
}

func TestNumbersAreDecimal(t *testing.T) {
	for text, want := range map[string]string{"0200": "200", "09": "9", "0x10": "", "-1": "", "4294967296": ""} {
		cmd, _, _ := Root().Find([]string{"token", "create"})
		uses := cmd.Flags().Lookup("uses").Value
		if err := uses.Set(text); (err != nil) != (want == "") || err == nil && uses.String() != want {
			t.Errorf("--uses %s is %s: %v", text, uses, err)
		}
	}
}
