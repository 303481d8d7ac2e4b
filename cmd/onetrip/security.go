package main

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/spf13/cobra"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/network/security"
)

func newCertificatesCommand() *cobra.Command {
	const maxValidDays = 3650
	var configPath string
	var validDays int
	var options security.IssueOptions
	command := &cobra.Command{
		Use:     "certificates --config FILE",
		Aliases: []string{"certs"},
		Short:   "Create the cluster's CA, and issue or renew the nodes' certificates",
		Long: `Create the cluster's CA in certificate_directory, unless it exists. Then issue a certificate
for each node that is new, has a new host, or has less than a third of its validity left.
Running nodes load a replaced file within 3 seconds.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := config.Load(configPath)
			switch {
			case err != nil:
				return err
			case cluster.CertificateDirectory == "":
				return fmt.Errorf(`%s has no certificate_directory; add certificate_directory = "certificates" before its first table`, configPath)
			case validDays < 1 || validDays > maxValidDays:
				return fmt.Errorf("--days is %d, expected 1 to %d", validDays, maxValidDays)
			}
			options.Validity = time.Duration(validDays) * 24 * time.Hour
			paths, err := security.IssueCertificates(cluster, options)
			for _, path := range paths {
				fmt.Fprintln(command.OutOrStdout(), "wrote", path)
			}
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(), "every certificate is current; a node needs only ca.crt and its own node-NAME.pem, never the CA's key")
			}
			return err
		},
	}
	addRequiredFlag(command, &configPath, "config", "configuration `file` of the cluster")
	command.Flags().StringVar(&options.KeyPath, "ca-key", "", "`file` of the CA's private key (default: ca.key in certificate_directory)")
	command.Flags().IntVar(&validDays, "days", int(security.DefaultValidity/(24*time.Hour)), "validity of the nodes' certificates")
	command.Flags().BoolVar(&options.ShouldRenew, "renew", false, "replace every node's certificate and key")
	return command
}

func newUserCommand() *cobra.Command {
	var roleName, passwordPath string
	var keyPatterns []string
	command := &cobra.Command{
		Use:   "user NAME --role ROLE --password-file FILE [--key-pattern GLOB]...",
		Short: "Print a [[user]] table to append to the configuration",
		Long: `Print a [[user]] table, with the hash of the password in FILE, to append to the configuration.
If FILE does not exist, it is created with a random password.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			user := config.User{Name: arguments[0], KeyPatterns: keyPatterns}
			if user.Role, err = config.ParseRole(roleName); err != nil {
				return fmt.Errorf("--role: %w", err)
			}
			password, err := security.ReadPassword(passwordPath)
			if errors.Is(err, fs.ErrNotExist) {
				if password, err = security.CreatePassword(passwordPath); err == nil {
					fmt.Fprintln(command.ErrOrStderr(), "wrote a random password to", passwordPath)
				}
			}
			if err != nil {
				return err
			}
			if user.PasswordHash, err = password.ComputeHash(); err != nil {
				return err
			}
			table, err := user.Encode()
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "\n%s", table)
			}
			return err
		},
	}
	addRequiredFlag(command, &roleName, "role", "monitor, read-only, read-write or admin")
	command.Flags().StringArrayVar(&keyPatterns, "key-pattern", nil, "permit only the keys that match this `glob`; may be repeated (default: all keys)")
	addRequiredFlag(command, &passwordPath, "password-file", "`file` with the password")
	return command
}
