package server

import (
	"errors"
	"strings"

	"github.com/vurelia/onetrip/internal/command/registry"
)

var scriptSubcommands = map[string]subcommand{
	"exists": {-3, (*connection).handleScriptExists},
	"flush":  {-2, newAuditedHandler((*connection).handleScriptFlush, nil)},
	"kill":   {2, (*connection).handleScriptKill},
	"load":   {3, (*connection).handleScriptLoad},
}

var (
	handleScript = newSubcommandHandler("script", scriptSubcommands)

	errScriptExistsToken = errors.New("ERR a transaction with TOKEN cannot contain SCRIPT EXISTS, whose reply depends on the node")
)

// appendScriptCommand runs SCRIPT when it is queued, since a later EVALSHA is also compiled when it is queued.
func (c *connection) appendScriptCommand(arguments [][]byte) error {
	reply, err := handleScript(c, arguments)
	var tokenError error
	switch found, isKnown := scriptSubcommands[strings.ToLower(string(arguments[1]))]; {
	case err != nil && (!isKnown || !registry.MatchArity(found.arity, len(arguments))):
		return err
	case err != nil:
		reply = registry.EncodeError(err)
	case isKeyword(arguments[1], "exists"):
		tokenError = errScriptExistsToken
	}
	c.transaction.commands.AddReply(reply, tokenError)
	return nil
}

func (c *connection) handleScriptLoad(arguments [][]byte) ([]byte, error) {
	compiled, err := c.server.compileOptions.Scripts.LoadScript(arguments[2])
	if err != nil {
		return nil, err
	}
	var reply registry.Reply
	reply.WriteBulk([]byte(compiled.Digest))
	return reply.Buffer, nil
}

func (c *connection) handleScriptExists(arguments [][]byte) ([]byte, error) {
	var reply registry.Reply
	reply.WriteArrayHeader(len(arguments[2:]))
	for _, digest := range arguments[2:] {
		_, isCached := c.server.compileOptions.Scripts.FindSource(digest)
		reply.WriteBoolean(isCached)
	}
	return reply.Buffer, nil
}

func (c *connection) handleScriptFlush(arguments [][]byte) ([]byte, error) {
	if !c.mayChangeSharedState() {
		return nil, c.newPermissionError("script|flush")
	}
	if len(arguments) > 3 || len(arguments) == 3 && !isKeyword(arguments[2], "sync") && !isKeyword(arguments[2], "async") {
		return nil, errors.New("ERR SCRIPT FLUSH only support SYNC|ASYNC option") // the text of Redis
	}
	if err := c.auditActionStart(""); err != nil {
		return nil, err
	}
	c.server.compileOptions.Scripts.RemoveScripts()
	return replyOK, nil
}

// handleScriptKill always fails, since only the step limit ends a script at the same step at every replica.
func (*connection) handleScriptKill([][]byte) ([]byte, error) {
	return nil, errors.New("NOTBUSY No scripts in execution right now.") //nolint:revive,staticcheck // the text of Redis
}
