package command

import (
	"os"
	"testing"

	"github.com/vurelia/onetrip/internal/command/registry"
)

var collectionFamilies = []registry.Family{}

// listCollectionFamilies hides collections from clients until slot migrations, backups and exports support them.
func listCollectionFamilies() []registry.Family {
	if testing.Testing() || os.Getenv("ONETRIP_COLLECTIONS") == "1" {
		return collectionFamilies
	}
	return nil
}
