package keyspace

import (
	"bytes"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
)

// runRename runs RENAME source destination.
func runRename(tx registry.Transaction, arguments [][]byte) error {
	_, err := renameKey(tx, arguments[1], arguments[2], true)
	if err == nil {
		tx.GetReply().WriteConstant(resp.OK)
	}
	return err
}

// runRenameIfAbsent runs RENAMENX source destination.
func runRenameIfAbsent(tx registry.Transaction, arguments [][]byte) error {
	isRenamed, err := renameKey(tx, arguments[1], arguments[2], false)
	if err == nil {
		tx.GetReply().WriteBoolean(isRenamed)
	}
	return err
}

func renameKey(tx registry.Transaction, sourceName, destinationName []byte, mayOverwrite bool) (isRenamed bool, err error) {
	source, destination := tx.LoadKey(sourceName), tx.LoadKey(destinationName)
	if !source.Exists() {
		return false, registry.ErrNoSuchKey
	}
	if bytes.Equal(sourceName, destinationName) || destination.Exists() && !mayOverwrite {
		return false, nil
	}
	err = source.MoveTo(destination)
	return err == nil, err
}
