package datadir

import (
	"errors"
	"path/filepath"

	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

func (d *Directory) getVersionPromisePath() string { return filepath.Join(d.Path, "version-promise") }

func serializeVersionPromise(promise *membership.VersionPromise) func(*codec.Coder) {
	return func(c *codec.Coder) {
		codec.Unsigned(c, &promise.ClusterVersion)
		codec.Unsigned(c, &promise.Membership)
	}
}

// SaveVersionPromise replaces the node's promise.
func (d *Directory) SaveVersionPromise(promise membership.VersionPromise) error {
	return diskfile.Write(d.GetFileSystem(), d.getVersionPromisePath(), formats.VersionPromise, serializeVersionPromise(&promise))
}

// LoadVersionPromise returns the zero promise if the file is missing or damaged. An unsupported membership or format
// then still stops the node.
func (d *Directory) LoadVersionPromise() (promise membership.VersionPromise, _ error) {
	_, err := diskfile.Read(d.GetFileSystem(), d.getVersionPromisePath(), formats.VersionPromise, serializeVersionPromise(&promise))
	if errors.Is(err, diskfile.ErrDamaged) {
		d.Logger.Warn("ignoring a damaged version promise", "error", err)
		return membership.VersionPromise{}, nil
	}
	return promise, err
}
