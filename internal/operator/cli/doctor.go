package cli

import (
	"cmp"
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"meshlock/internal/operator/doctor"
)

func init() { register(groupUpkeep, (*app).doctorCommand) }

func (a *app) doctorCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "doctor",
		Short: "Check this node's disk, permissions, clock, links and quorum, and say what to do",
		Long: `Check this node's permissions, settings, keys, disk, process, clock, its way to the
replicas and the quorum's margin, and say what to do about each problem. It changes nothing.
It exits with code 1 if a check fails; warnings do not count.`,
		Args: cobra.NoArgs,
		RunE: a.run(func([]string) error {
			findings, err := doctor.Examine(a.ctx, a.dir(anyRole...), a.timeout)
			if err != nil {
				return err
			}
			var failed error
			if slices.ContainsFunc(findings, func(f doctor.Finding) bool { return f.Level == doctor.Failure }) {
				failed = errors.New("some checks failed")
			}
			return cmp.Or(a.print(findings, func() {
				table := a.table()
				for _, f := range findings {
					table.Row(f.Level, f.Check, f.Detail)
					if f.Next != "" {
						table.Row("", "", "next: "+f.Next)
					}
				}
				table.Flush()
			}), failed)
		}),
	}
}
