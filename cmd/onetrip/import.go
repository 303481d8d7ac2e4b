package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/vurelia/onetrip/internal/backup"
)

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import --address ADMIN (--input FILE | --from-redis ADDRESS [--follow] | --stop-following)",
		Short: "Store the keys of a JSON Lines file or of a Redis server or cluster",
		Long: "Store keys with their expiry times. Without --overwrite, keys that exist with another value or deadline\n" +
			"are listed, and nothing is written. Entries that cannot be stored are listed\n" +
			"on standard output, the others are imported, and the exit status is then 1.\n" +
			"The import fails if the source changes meanwhile, or if it could apply a refund twice.\n" +
			"The same command resumes an interrupted import within 24 hours of its start.\n\n" +
			"With --follow it copies a Redis that is being written, and then applies its changes. It prints a line that starts with\n" +
			"\"following\" once it is within a second. At SIGINT or SIGTERM it applies all that the source had then, lets deadlines\n" +
			"take effect, and exits 0. After any other end, the same command resumes.",
		Args: cobra.NoArgs,
	}
	getOptions := addTransferFlags(command)
	path := command.Flags().String("input", "", "JSON Lines `file`, or - for standard input")
	overwrites := command.Flags().Bool("overwrite", false, "replace keys that exist with another value or deadline")
	staleKeys := command.Flags().String("stale-keys", "refuse", "`policy` for the keys that the source has lost since an unfinished import: refuse, delete or keep")
	continuedID := command.Flags().String("continues", "", "`ID` of an unfinished import of the same source at another path or address")
	redisSource := addRedisFlags(command)
	isFollowing := command.Flags().Bool("follow", false, "with --from-redis: after the copy, apply the source's changes until SIGINT or SIGTERM")
	stopsFollowing := command.Flags().Bool("stop-following", false, "end an unfinished --follow without its source, so that deadlines take effect")
	command.MarkFlagsOneRequired("input", "from-redis", "stop-following")
	command.MarkFlagsMutuallyExclusive("input", "from-redis", "stop-following")
	command.MarkFlagsMutuallyExclusive("follow", "input", "stop-following")
	command.MarkFlagsMutuallyExclusive("follow", "continues")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		options := backup.ImportOptions{Options: getOptions(), Overwrites: *overwrites, Continues: *continuedID, Rejections: command.OutOrStdout()}
		if options.StaleKeys, err = backup.ParseStaleKeyPolicy(*staleKeys); err != nil {
			return fmt.Errorf("--stale-keys: %w", err)
		}
		if *stopsFollowing {
			return stopFollowing(command, options.Options)
		}
		var source backup.Source
		ctx := command.Context()
		if *isFollowing { // A signal asks for the cutover.
			ctx = context.WithoutCancel(ctx)
		}
		if command.Flags().Changed("input") {
			source, err = backup.OpenFileSource(*path)
		} else {
			source, err = redisSource.openSource(ctx, options.Client.IsInsecure)
		}
		if err != nil {
			return err
		}
		defer func() { _ = source.Close() }()
		if *isFollowing {
			return followSource(command, options, source)
		}
		counts, err := backup.Import(command.Context(), options, source)
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "imported %d keys; %d had expired; %d entries were rejected\n", counts.ImportedCount, counts.ExpiredCount, counts.RejectedCount)
		}
		if counts.RejectedCount > 0 {
			err = cmp.Or(err, errors.New("the listed entries were not imported; all others were"))
		}
		return err
	}
	return command
}

func followSource(command *cobra.Command, options backup.ImportOptions, source backup.Source) error {
	err := backup.FollowRedis(command.Context(), options, source, func() {
		fmt.Fprintln(command.OutOrStdout(), "following the source within a second; for the cutover, stop its writers, and then send SIGINT or SIGTERM")
	})
	if err == nil {
		fmt.Fprintln(command.OutOrStdout(), "the cluster has all writes of the source up to the signal, and deadlines now take effect")
	}
	return err
}

func stopFollowing(command *cobra.Command, options backup.Options) error {
	isComplete, err := backup.StopFollowing(command.Context(), options)
	if err != nil {
		return err
	}
	fmt.Fprintln(command.OutOrStdout(), "deadlines now take effect; the cluster may lack the last writes of the source")
	if !isComplete {
		return errors.New("the import had not completed its copy, or had met a write that it could not apply, so any key may be missing or outdated")
	}
	return nil
}
