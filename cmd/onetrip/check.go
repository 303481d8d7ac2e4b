package main

import (
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/network/security"
	"github.com/vurelia/onetrip/internal/storage/datadir"
)

func newCheckCommand() *cobra.Command {
	var configPath, nodeName string
	command := &cobra.Command{
		Use:   "check --config FILE [--node NAME]",
		Short: "Report every error of a configuration, with its line",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := config.Load(configPath)
			if err != nil {
				return err
			}
			certificate := ""
			if nodeName != "" {
				if certificate, err = describeCertificate(cluster, nodeName); err != nil {
					return err
				}
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "valid: cluster %s, sites %d, nodes %d, users %d, TLS %t, insecure %t\n%s",
				cluster.Name, len(cluster.Sites), len(cluster.Nodes), len(cluster.Users), cluster.CertificateDirectory != "", cluster.IsInsecure, certificate)
			return err
		},
	}
	addRequiredFlag(command, &configPath, "config", "configuration `file` of the cluster")
	command.Flags().StringVar(&nodeName, "node", "", "also check the certificate of the node with this `name`")
	return command
}

// describeCertificate returns a line about a node's valid certificate, or nothing if TLS is off.
func describeCertificate(cluster *config.Cluster, nodeName string) (string, error) {
	cluster, id, err := datadir.FindEntry(vfs.Default, cluster, nodeName)
	if err != nil || cluster.CertificateDirectory == "" {
		return "", err
	}
	certificate, err := security.VerifyCertificate(cluster, cluster.Nodes[id])
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("the certificate of %s is valid until %s\n", nodeName, certificate.NotAfter.Format(time.RFC3339)), nil
}
