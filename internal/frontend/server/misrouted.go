package server

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/vurelia/onetrip/internal/command/registry"
)

// This file refuses the commands that a client library could send to another node, key or connection than its caller means.
// A node cannot tell when one has done so. See journal/bugs/libraries-reorder-or-unguard-bare-commands.md.

var (
	// watchLosingLibraries reconnect silently between WATCH and EXEC. The name of valkey-glide ends in its language, as in GlideJS.
	watchLosingLibraries = []string{"ioredis", "Glide"}
	// keyPrefixLibraries prefix only the keys of the commands that Redis has.
	keyPrefixLibraries = []string{"ioredis", "node-redis"}
	// singleMasterLibraries are the misroutingLibraries that release 0.4.0 also shows one master. The others may still have its topology.
	singleMasterLibraries = []string{"go-redis", "ioredis", "redis-py"}
)

// isOwnCommand reports whether Redis lacks the command, so that a library for Redis does not know its keys.
func isOwnCommand(spec *registry.Spec) bool {
	switch spec.Name {
	case "once", "resolve", "onexpire", "staleget", "check", "token", "xbacklog", "delifeq":
		return true
	}
	return false
}

// checkLibrary returns an error for a command that the connection's library cannot send safely.
func (c *connection) checkLibrary(spec *registry.Spec) error {
	switch {
	case spec.Name == "watch" && slices.ContainsFunc(watchLosingLibraries, c.hasLibraryName):
		return fmt.Errorf("ERR WATCH is not available to %s, which sends EXEC without it after a reconnect; use CHECK inside FCALL onetrip_exec",
			c.identity.libraryName)
	case isOwnCommand(spec) && slices.ContainsFunc(keyPrefixLibraries, c.hasLibraryName):
		return fmt.Errorf("ERR %s was not run: the keyPrefix of %s would skip its keys; use FCALL onetrip_exec, whose keys it prefixes",
			strings.ToUpper(spec.Name), c.identity.libraryName)
	}
	return nil
}

// checkRouting returns an error for one of Onetrip's own commands outside MULTI, if the client may have several masters.
// That depends on the site's members and not on its serving nodes, since the client's topology can have any age.
// DELIFEQ is exempt: it is a command of Valkey, which valkey-glide has a method for and routes by its key.
func (c *connection) checkRouting(spec *registry.Spec) error {
	if !c.isShard || !isOwnCommand(spec) || spec.Name == "delifeq" ||
		slices.ContainsFunc(singleMasterLibraries, c.hasLibraryName) || !c.server.view.Load().hasSeveralNodes {
		return nil
	}
	return fmt.Errorf("ERR %s was not run: a client library may send it to another shard_address than the other commands of its key, "+
		"so a pipeline could lose its order; use FCALL onetrip_exec, which libraries route by its keys, or a client_address", strings.ToUpper(spec.Name))
}

var errSeveralSlotsAtShard = errors.New("CROSSSLOT this command or transaction has keys in several slots, and was not run: a client that is shown " +
	"several masters could reorder it with other commands of those keys; use a client_address, or let the client send HELLO or CLIENT SETINFO LIB-NAME")

// checkSlots returns an error if the client may have several masters, and the command or its open transaction names several slots.
// A library routes it by its first key, and so to another node than a pipelined command on one of its other keys.
func (c *connection) checkSlots(spec *registry.Spec, arguments [][]byte) error {
	if !c.isShownSlotOwners() || spec.Class == registry.ClassConnection || !c.server.view.Load().hasSeveralNodes {
		return nil
	}
	slots := &slotSet{}
	if c.transaction.isOpen && !isImmediateInTransaction(spec) {
		slots = &c.transaction.slots
	}
	if _, isOneSlot := slots.addCommand(spec, arguments); !isOneSlot {
		return errSeveralSlotsAtShard
	}
	return nil
}
