// Command onetrip runs, operates and measures a Onetrip cluster.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// errLogged is returned by a command that has written the cause of its failure as a log record.
var errLogged = errors.New("the cause is in the log")

func main() {
	// The first signal cancels the command's context; a second one terminates the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	root, exitStatus := newRootCommand(), 0
	if err := root.ExecuteContext(ctx); err != nil {
		if !errors.Is(err, errLogged) {
			fmt.Fprintln(root.ErrOrStderr(), "onetrip:", err)
		}
		exitStatus = 1
	}
	if logOutput, isQueued := root.ErrOrStderr().(*logQueue); isQueued {
		logOutput.flushLines()
	}
	os.Exit(exitStatus)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:               "onetrip",
		Short:             "A geo-replicated key-value store that commits in one wide-area round trip",
		SilenceUsage:      true,
		SilenceErrors:     true,
		PersistentPreRunE: checkPathFlags,
	}
	root.AddCommand(
		newServeCommand(),
		newInitCommand(),
		newStatusCommand(),
		newSchemeCommand(),
		newVerifyCommand(),
		newTrustDiskCommand(),
		newAcceptTimeCommand(),
		newSafeToStopCommand(),
		newReconfigureCommand(),
		newUpgradeCommand(),
		newSlotsCommand(),
		newLocalCommand(),
		newFaultCommand(),
		newPlanCommand(),
		newBenchCommand(),
		newCheckCommand(),
		newCertificatesCommand(),
		newUserCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newCheckBackupCommand(),
		newExportCommand(),
		newChangesCommand(),
		newWritesCommand(),
		newImportCommand(),
		newVersionCommand(),
	)
	return root
}
