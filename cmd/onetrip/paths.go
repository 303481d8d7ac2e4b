package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/vurelia/onetrip/internal/cluster/config"
)

// isPathFlag reports whether the help shows the value of flag as a file or a directory.
func isPathFlag(flag *pflag.Flag) bool {
	placeholder, _ := pflag.UnquoteUsage(flag)
	return strings.EqualFold(placeholder, "file") || strings.EqualFold(placeholder, "directory")
}

// checkPathFlags returns an error if a path flag has a URL, which the file system would take as a relative path.
func checkPathFlags(command *cobra.Command, _ []string) (err error) {
	command.Flags().Visit(func(flag *pflag.Flag) {
		if reason := config.CheckLocalPath(flag.Value.String()); reason != nil && isPathFlag(flag) {
			err = fmt.Errorf("--%s: %w", flag.Name, reason)
		}
	})
	return err
}
