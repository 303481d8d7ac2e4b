// Package packages tests the archives, the Debian package and the Kubernetes manifest.
package packages
