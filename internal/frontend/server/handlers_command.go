package server

import (
	"bytes"
	"errors"
	"slices"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
)

// DOCS is absent on purpose: on its error, redis-cli uses its built-in help.
var commandSubcommands = map[string]subcommand{
	"count":   {2, (*connection).handleCommandCount},
	"getkeys": {-3, (*connection).handleCommandGetKeys},
	"info":    {-2, (*connection).handleCommandInfo},
	"list":    {-2, (*connection).handleCommandList},
}

var handleCommandSubcommand = newSubcommandHandler("command", commandSubcommands)

func (c *connection) handleCommand(arguments [][]byte) ([]byte, error) {
	c.hasQueriedCommands = true
	if len(arguments) == 1 {
		return c.handleCommandInfo(arguments)
	}
	return handleCommandSubcommand(c, arguments)
}

func (c *connection) isFromLaterVersion(spec *registry.Spec) bool {
	return spec.MinClusterVersion > c.server.options.ClusterVersion.Get()
}

// listSpecs returns the commands of the node's cluster version.
func (c *connection) listSpecs() []*registry.Spec {
	return slices.DeleteFunc(command.ListSpecs(), c.isFromLaterVersion)
}

func (c *connection) handleCommandCount([][]byte) ([]byte, error) {
	return resp.AppendInteger(nil, int64(len(c.listSpecs()))), nil
}

func (c *connection) handleCommandGetKeys(arguments [][]byte) ([]byte, error) {
	keys, err := command.GetKeys(arguments[2:])
	if err == nil && keys == nil {
		return nil, errors.New("ERR The command has no key arguments")
	}
	return resp.AppendRequest(nil, keys...), err
}

func (c *connection) handleCommandList(arguments [][]byte) ([]byte, error) {
	if len(arguments) > 2 {
		return nil, errSyntax
	}
	specs := c.listSpecs()
	reply := resp.AppendArrayHeader(nil, len(specs))
	for _, spec := range specs {
		reply = resp.AppendBulk(reply, spec.Name)
	}
	return reply, nil
}

func (c *connection) handleCommandInfo(arguments [][]byte) ([]byte, error) {
	specs := c.listSpecs()
	if len(arguments) > 2 {
		specs = specs[:0]
		for _, name := range arguments[2:] {
			spec := command.Lookup(name)
			if spec != nil && c.isFromLaterVersion(spec) {
				spec = nil
			}
			specs = append(specs, spec)
		}
	}
	// Repeated names make the reply far larger than the request. Growing it would allocate five times its size, outside the memoryBudget.
	parts := append(make([][]byte, 0, 1+len(specs)), resp.AppendArrayHeader(nil, len(specs)))
	encodedSpecs := map[*registry.Spec][]byte{}
	for _, spec := range specs {
		if encodedSpecs[spec] == nil {
			encodedSpecs[spec] = appendSpec(nil, c.identity.protocol, spec)
		}
		parts = append(parts, encodedSpecs[spec])
	}
	return bytes.Join(parts, nil), nil
}

func appendSpec(reply []byte, protocol resp.Protocol, spec *registry.Spec) []byte {
	if spec == nil {
		return resp.AppendNull(reply)
	}
	reply = resp.AppendBulk(resp.AppendArrayHeader(reply, 10), spec.Name)
	reply = resp.AppendInteger(reply, int64(spec.Arity))
	reply = protocol.AppendSetHeader(reply, len(spec.Flags))
	for _, flag := range spec.Flags {
		reply = resp.AppendSimpleString(reply, flag)
	}
	for _, value := range []int{spec.FirstKey, spec.LastKey, spec.KeyStep} {
		reply = resp.AppendInteger(reply, int64(value))
	}
	for range 4 { // ACL categories, tips, key specifications and subcommands
		reply = protocol.AppendSetHeader(reply, 0)
	}
	return reply
}
