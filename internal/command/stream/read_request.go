package stream

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/vurelia/onetrip/internal/command/registry"
)

// ReadRequest has the arguments of XREAD, XREADGROUP or XBACKLOG.
type ReadRequest struct {
	// Keys and IDs have an element for each stream. They alias the end of the arguments.
	Keys, IDs [][]byte
	HasGroup  bool
	GroupName []byte
	// Count is positive.
	Count int
	// IsBlocking means that there is a Timeout, which is 0 for an unlimited wait.
	IsBlocking bool
	Timeout    time.Duration

	consumerName        []byte
	skipsAcknowledgment bool
}

func newReadSpec(name string, arity int, flags string, run func(registry.Transaction, *ReadRequest) error) *registry.Spec {
	spec := registry.NewSpec(name, arity, flags, registry.KeyRange{}, func(tx registry.Transaction, arguments [][]byte) error {
		request, err := ParseRead(arguments)
		if err != nil {
			return err
		}
		return run(tx, &request)
	})
	spec.FindKeys = func(arguments [][]byte) ([]int, error) {
		request, err := ParseRead(arguments)
		if err != nil {
			return nil, errors.New(err.Error()) // As a refusal it would discard a whole transaction.
		}
		firstKey := len(arguments) - 2*len(request.Keys)
		return registry.KeyRange{FirstKey: firstKey, LastKey: firstKey + len(request.Keys) - 1, KeyStep: 1}.AppendIndexes(nil, len(arguments)), nil
	}
	return spec
}

// ParseRead parses "name [GROUP group consumer] [COUNT count] [BLOCK milliseconds] [NOACK] STREAMS key... id...", or
// "XBACKLOG [GROUP group] STREAMS key... id...". It does not check the IDs.
func ParseRead(arguments [][]byte) (r ReadRequest, err error) {
	r.Count = math.MaxInt
	name, options := arguments[0], arguments[1:]
	for len(options) < 2 || !registry.IsKeyword(options[0], "streams") {
		if options, err = r.parseOption(name, options); err != nil {
			return r, err
		}
	}
	streams, isGroupRead := options[1:], registry.IsKeyword(name, "xreadgroup")
	if len(streams)%2 != 0 {
		symbols := "ID, '+', or '$'"
		if isGroupRead {
			symbols = "ID or '>'"
		}
		return r, newRefusal(fmt.Sprintf("Unbalanced '%s' list of streams: for each stream key an %s must be specified.", bytes.ToLower(name), symbols))
	}
	if isGroupRead && !r.HasGroup {
		return r, newRefusal("Missing GROUP option for XREADGROUP")
	}
	r.Keys, r.IDs = streams[:len(streams)/2], streams[len(streams)/2:]
	return r, nil
}

// parseOption parses the first of options of the command with name, and returns the others.
func (r *ReadRequest) parseOption(name []byte, options [][]byte) (rest [][]byte, err error) {
	hasOption := func(keyword string, valueCount int) bool {
		return len(options) > valueCount && registry.IsKeyword(options[0], keyword)
	}
	switch isBacklog := registry.IsKeyword(name, "xbacklog"); {
	case isBacklog && hasOption("group", 1):
		r.HasGroup, r.GroupName = true, options[1]
		return options[2:], nil
	case isBacklog:
	case hasOption("block", 1):
		milliseconds, err := parseInteger(options[1], "timeout is not an integer or out of range")
		if r.IsBlocking = true; err == nil {
			r.Timeout, err = registry.ConvertTimeout(float64(milliseconds))
		}
		return options[2:], err
	case hasOption("count", 1):
		count, err := registry.ParseInteger(options[1])
		r.Count = cmp.Or(int(max(count, 0)), math.MaxInt)
		return options[2:], err
	case registry.IsKeyword(name, "xread") && (hasOption("group", 2) || hasOption("noack", 0) || hasOption("claim", 1)):
		return nil, newRefusal(fmt.Sprintf("The %s option is only supported by XREADGROUP. You called XREAD instead.", bytes.ToUpper(options[0])))
	case hasOption("group", 2):
		r.HasGroup, r.GroupName, r.consumerName = true, options[1], options[2]
		return options[3:], nil
	case hasOption("noack", 0):
		r.skipsAcknowledgment = true
		return options[1:], nil
	case hasOption("claim", 1):
		return nil, newRefusal("Onetrip does not support the CLAIM option; use XAUTOCLAIM")
	}
	return nil, registry.ErrBadOption
}
