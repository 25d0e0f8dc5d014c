package promises

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
)

const recordVersion = 1

type options struct {
	seed     uint64
	round    time.Duration
	bin, out string
	only     []string
}

// Command returns `keystead-lab promises`.
func Command() *cobra.Command {
	var o options
	cmd := &cobra.Command{
		Use: "promises", Short: "Hold the real programs to the manual's promises while parts fail", Args: cobra.NoArgs,
		Long: "Run keystead and keystead-server as processes under load and faults, record every command,\n" +
			"and judge the record. It takes about four minutes and needs Linux, and root for the full disks and slow links.",
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if o.out == "" {
				if o.out, err = os.MkdirTemp("", "promises"); err != nil {
					return err
				}
			}
			if err := os.MkdirAll(o.out, 0o700); err != nil {
				return err
			}
			// A run that breaks off keeps its record, which may show why.
			h, failure := run(cmd.Context(), o, cmd.ErrOrStderr())
			if h == nil {
				return failure
			}
			data, err := json.Marshal(h)
			if err != nil {
				return err
			}
			file := filepath.Join(o.out, "record.json")
			if err := os.WriteFile(file, data, 0o600); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), "record:", file)
			if failure != nil {
				return failure
			}
			return report(cmd.OutOrStdout(), h)
		},
	}
	cmd.Flags().Uint64Var(&o.seed, "seed", 1, "picks the faults and the traffic")
	cmd.Flags().DurationVar(&o.round, "round", 50*time.Second, "length of each of the two rounds of faults")
	cmd.Flags().StringVar(&o.bin, "bin", "", "`folder` with keystead, keystead-server and, if it is not to be built, the example phone (default: build all)")
	cmd.Flags().StringVar(&o.out, "out", "", "`folder` for record.json (default: a temporary one)")
	cmd.Flags().StringSliceVar(&o.only, "only", nil, "run just the scripts of these `checks`, such as copies or deeper, with no load")
	cmd.AddCommand(&cobra.Command{
		Use: "judge RECORD", Short: "Judge an earlier run's record again", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			data, err := os.ReadFile(args[0])
			if err != nil {
				return err
			}
			var h history
			if err := json.Unmarshal(data, &h); err != nil {
				return err
			}
			if h.Version != recordVersion {
				return fmt.Errorf("the record has version %d, not %d", h.Version, recordVersion)
			}
			return report(cmd.OutOrStdout(), &h)
		},
	})
	return cmd
}
