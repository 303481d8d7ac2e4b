package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/vurelia/onetrip/internal/backup"
	"github.com/vurelia/onetrip/internal/backup/changelog"
)

// addTransferFlags returns a function that returns the options in the command's flags.
func addTransferFlags(command *cobra.Command) func() backup.Options {
	client := addAddressFlag(command)
	speed := command.Flags().Float64("speed", 1, "multiply the rate limit that protects the latency of clients by this `factor`")
	return func() backup.Options {
		return backup.Options{Client: *client, Speed: *speed, Progress: command.ErrOrStderr()}
	}
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup --address ADMIN --output DIR",
		Short: "Write a backup of a running cluster",
		Long: "Write a backup while traffic flows. It holds every write that was acknowledged before it began,\n" +
			"with expiry times, refunds and tokens, as one consistent cut of the whole cluster: it never has half of a transaction.\n" +
			"With --follow it then appends every change until SIGINT or SIGTERM, for restore --until.",
		Args: cobra.NoArgs,
	}
	var directory string
	getOptions := addTransferFlags(command)
	addRequiredFlag(command, &directory, "output", "new or empty `directory` for the backup")
	isSalvage := command.Flags().Bool("salvage", false, "read the most advanced surviving replicas without a quorum; the last acknowledged writes may be missing")
	earlierDirectory := command.Flags().String("fill-from", "", "with --salvage: `directory` of an earlier backup, for the hash slots that no replica has, or else to compare with the replicas")
	isPartialRestore := command.Flags().Bool("partial-restore", false, "with --salvage: accept data in which an earlier release may have left a restore unfinished; the keys that it had not written are missing")
	acceptsSplits := command.Flags().Bool("split-transactions", false, "with --salvage: accept survivors that have only a part of some transactions across partitions")
	isFollowing := command.Flags().Bool("follow", false, "after the snapshot, append every change until SIGINT or SIGTERM")
	command.MarkFlagsMutuallyExclusive("follow", "salvage")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		var manifest *backup.Manifest
		switch {
		case *isSalvage:
			options := backup.SalvageOptions{Options: getOptions(), EarlierDirectory: *earlierDirectory, AcceptsPartialRestore: *isPartialRestore, AcceptsSplits: *acceptsSplits}
			manifest, err = backup.SalvageBackup(command.Context(), options, directory)
		case *isPartialRestore:
			err = errors.New("--partial-restore needs --salvage")
		case *acceptsSplits:
			err = errors.New("--split-transactions needs --salvage")
		case *earlierDirectory != "":
			err = errors.New("--fill-from needs --salvage")
		case *isFollowing:
			manifest, err = backup.FollowBackup(command.Context(), getOptions(), directory, func(snapshot *backup.Manifest) {
				fmt.Fprintf(command.OutOrStdout(), "following the changes since %s, after a snapshot of %d keys\n", changelog.FormatTime(snapshot.Coverage.Start), snapshot.KeyCount)
			})
		default:
			manifest, err = backup.CreateBackup(command.Context(), getOptions(), directory)
		}
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "wrote %s to %s%s\n", describeBackup(manifest), directory, describeCoverage(manifest))
		}
		return err
	}
	return command
}

func describeBackup(manifest *backup.Manifest) string {
	kind := "backup"
	if manifest.IsSalvage {
		kind = "salvage backup"
	}
	stateTime := manifest.StartTime.Format(time.RFC3339)
	if !manifest.Until.IsZero() {
		stateTime = manifest.Until.Format(time.RFC3339Nano)
	}
	return fmt.Sprintf("the %s of cluster %q at %s (%d keys, %.1f MiB)", kind, manifest.Cluster, stateTime, manifest.KeyCount, float64(manifest.ByteCount)/(1<<20))
}

func describeCoverage(manifest *backup.Manifest) string {
	if manifest.Coverage.IsEmpty() {
		return ""
	}
	return fmt.Sprintf("; it covers %v", manifest.Coverage)
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore --input DIR --address ADMIN",
		Short: "Restore a backup into an empty cluster",
		Long: "Check a whole backup, then write it into an empty cluster of any size. Clients are refused until it has finished.\n" +
			"The same command resumes an interrupted restore.",
		Args: cobra.NoArgs,
	}
	var directory string
	getOptions := addTransferFlags(command)
	addRequiredFlag(command, &directory, "input", "`directory` of the backup")
	untilText := command.Flags().String("until", "", "restore a backup of --follow as of this RFC 3339 `time`, instead of the last that it covers")
	omitsChanges := command.Flags().Bool("without-changes", false, "restore only the snapshot of a backup of --follow, whose change log may be missing or damaged")
	command.MarkFlagsMutuallyExclusive("until", "without-changes")
	command.RunE = func(command *cobra.Command, _ []string) error {
		var until *time.Time
		if command.Flags().Changed("until") {
			// RFC 3339 also allows lower case, and a space before the hour.
			parsed, err := time.Parse(time.RFC3339, strings.Replace(strings.ToUpper(strings.TrimSpace(*untilText)), " ", "T", 1))
			if err != nil {
				return fmt.Errorf("--until %q is not an RFC 3339 time with a zone, such as 2027-01-09T14:30:00Z or 2027-01-09T15:30:00.250+01:00", *untilText)
			}
			until = &parsed
		}
		var manifest *backup.Manifest
		var err error
		if *omitsChanges {
			manifest, err = backup.RestoreSnapshot(command.Context(), getOptions(), directory)
		} else {
			manifest, err = backup.RestoreBackupUntil(command.Context(), getOptions(), directory, until)
		}
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "restored %s\n", describeBackup(manifest))
		}
		return err
	}
	return command
}

func newCheckBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check-backup --input DIR",
		Short: "Check that a backup is complete and intact, without a cluster",
		Args:  cobra.NoArgs,
	}
	var directory string
	addRequiredFlag(command, &directory, "input", "`directory` of the backup")
	command.RunE = func(command *cobra.Command, _ []string) error {
		manifest, err := backup.CheckBackup(command.Context(), directory, command.ErrOrStderr())
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "%s is intact%s\n", describeBackup(manifest), describeCoverage(manifest))
		}
		return err
	}
	return command
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export --address ADMIN [--prefix P]",
		Short: "Print the keys as JSON Lines",
		Long: "Print the keys as JSON Lines, with expiry times and refunds, while traffic flows.\n" +
			"They are one consistent cut of the whole cluster, which never has half of a transaction.",
		Args: cobra.NoArgs,
	}
	getOptions := addTransferFlags(command)
	prefix := command.Flags().String("prefix", "", "export only the keys that start with this `text`")
	command.RunE = func(command *cobra.Command, _ []string) error {
		keyCount, err := backup.Export(command.Context(), getOptions(), []byte(*prefix), command.OutOrStdout())
		if err == nil {
			fmt.Fprintf(command.ErrOrStderr(), "exported %d keys\n", keyCount)
		}
		return err
	}
	return command
}
