// Package security tests TLS, logins and their reloading on clusters of real processes.
package security
