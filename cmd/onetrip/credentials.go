package main

import (
	"cmp"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/vurelia/onetrip/internal/network/security"
)

// addCredentialFlags adds the flags for TLS and the login, and fills credentials before the command
// runs. It sets the command's PreRunE.
func addCredentialFlags(command *cobra.Command, credentials *security.Credentials) {
	flags := command.Flags()
	authorityPath := flags.String("ca-file", "", "use TLS, and trust the CA certificate in this `file` (default $ONETRIP_CA_FILE)")
	user := flags.String("user", "", "`name` for the login (default $ONETRIP_USER)")
	passwordPath := flags.String("password-file", "", "`file` with the user's password (default $ONETRIP_PASSWORD_FILE, or the password in $ONETRIP_PASSWORD)")
	flags.BoolVar(&credentials.IsInsecure, "insecure", false, "permit sending the password without TLS beyond loopback")
	command.PreRunE = func(*cobra.Command, []string) (err error) {
		credentials.User = cmp.Or(*user, os.Getenv("ONETRIP_USER"))
		credentials.Password = security.Password(os.Getenv("ONETRIP_PASSWORD"))
		if path := cmp.Or(*passwordPath, os.Getenv("ONETRIP_PASSWORD_FILE")); path != "" {
			if credentials.Password, err = security.ReadPassword(path); err != nil {
				return err
			}
		}
		if credentials.User != "" && credentials.Password == "" {
			return fmt.Errorf("user %s has no password; pass --password-file or set ONETRIP_PASSWORD", credentials.User)
		}
		if path := cmp.Or(*authorityPath, os.Getenv("ONETRIP_CA_FILE")); path != "" {
			credentials.TLS, err = security.NewClientConfig(path)
		}
		return err
	}
}
