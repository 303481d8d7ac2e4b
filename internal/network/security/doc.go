// Package security issues and verifies a cluster's certificates, checks its users' passwords, and holds
// the credentials of its clients.
//
// A node's certificate has the subject O=<cluster name>, OU=onetrip-node, CN=<node name>. Peers identify
// each other by that subject; clients verify the host names and IP addresses, as with any server.
package security
