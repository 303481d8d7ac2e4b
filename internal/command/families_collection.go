package command

import (
	"os"
	"testing"

	"github.com/vurelia/onetrip/internal/command/bitmap"
	"github.com/vurelia/onetrip/internal/command/hash"
	"github.com/vurelia/onetrip/internal/command/list"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/command/set"
	"github.com/vurelia/onetrip/internal/command/sortedset"
)

var collectionFamilies = []registry.Family{sortedset.Family, hash.Family, set.Family, list.Family, bitmap.Family}

// listCollectionFamilies hides collections from clients until slot migrations, backups and exports support them.
func listCollectionFamilies() []registry.Family {
	if testing.Testing() || os.Getenv("ONETRIP_COLLECTIONS") == "1" {
		return collectionFamilies
	}
	return nil
}
