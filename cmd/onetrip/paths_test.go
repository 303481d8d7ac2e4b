package main

import (
	"io"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestURLIsRefusedInEveryPathFlag(t *testing.T) {
	t.Chdir(t.TempDir())
	var pathFlags []string
	var checkCommand func(command *cobra.Command)
	checkCommand = func(command *cobra.Command) {
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			if !isPathFlag(flag) {
				return
			}
			pathFlags = append(pathFlags, command.CommandPath()+" --"+flag.Name)
			arguments := strings.Fields(pathFlags[len(pathFlags)-1] + " s3://bucket/day1")[1:]
			if command.ValidateArgs(nil) != nil {
				arguments = append(arguments, "argument")
			}
			root := newRootCommand()
			root.SetArgs(arguments)
			root.SetErr(io.Discard)
			testutil.RequireError(t, root.ExecuteContext(t.Context()), "--"+flag.Name+`: it is a URL with the scheme "s3"`)
		})
		for _, child := range command.Commands() {
			checkCommand(child)
		}
	}
	checkCommand(newRootCommand())
	for _, expected := range []string{"backup --output", "backup --fill-from", "restore --input", "import --input", "local --data-dir", "bench --record", "certificates --ca-key"} {
		if !strings.Contains(strings.Join(pathFlags, "\n"), expected) {
			t.Errorf("%q is not among the path flags %q", expected, pathFlags)
		}
	}
	if entries, err := os.ReadDir("."); err != nil || len(entries) > 0 {
		t.Errorf("the working directory has %v, %v; expected no entry", entries, err)
	}
}
