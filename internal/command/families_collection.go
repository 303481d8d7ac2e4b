package command

import (
	"github.com/vurelia/onetrip/internal/command/bitmap"
	"github.com/vurelia/onetrip/internal/command/hash"
	"github.com/vurelia/onetrip/internal/command/list"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/command/set"
	"github.com/vurelia/onetrip/internal/command/sortedset"
	"github.com/vurelia/onetrip/internal/command/stream"
)

var collectionFamilies = []registry.Family{sortedset.Family, hash.Family, set.Family, list.Family, bitmap.Family, stream.Family}
