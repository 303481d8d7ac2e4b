package server

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/fiber"
)

// phpredis mishandles an error reply to EXEC, and sends no library name. Its cluster client then sends DISCARD, and
// consumes the reply only if it is +OK. Its plain client waits for one more reply for each queued command.
// See journal/bugs/phpredis-mishandles-exec-errors.md.

const (
	// execErrorTimeout is how long an unidentified client may be silent after the first error reply to a stepwiseExec.
	execErrorTimeout = time.Second
	// closingErrorPrefix has a code for which phpredis throws. For one such as ERR or NOQUORUM, exec() would return an array.
	closingErrorPrefix = "-CLOSED the node closed this connection, which was silent after EXEC replied: "
	// maxRepeatedErrorBytes bounds the part of the reply to EXEC that follows closingErrorPrefix.
	maxRepeatedErrorBytes = 128
	// maxClosingErrorCount bounds the memory of those errors. After a longer transaction, phpredis reports a lost connection.
	maxClosingErrorCount = 1024
)

// stepwiseExec is an EXEC whose client has waited for the replies to its queued commands, as phpredis does.
type stepwiseExec struct {
	commandCount int
	// mayBePhpredis covers both of its clients, and stays true after a failed EXEC.
	mayBePhpredis bool
	// mayAwaitElements is false if the client is known to treat an error as the whole reply.
	mayAwaitElements bool
	// hasFailed is set by the writer before it sends an error, and hasSuccessor by the reader at the next request.
	hasFailed, hasSuccessor atomic.Bool
}

// trackStepwiseExec precedes the request of an EXEC, which startRequest then links to c.lastExec.
// phpredis sends commandName in upper case.
func (c *connection) trackStepwiseExec(commandName []byte) {
	if c.deferred.isEmpty() && c.transaction.isOpen {
		isUnidentified := c.identity.libraryName == "" && c.identity.protocol == resp.RESP2 && string(commandName) == "EXEC" && !c.hasQueriedCommands
		c.lastExec = &stepwiseExec{commandCount: c.transaction.commandCount, mayBePhpredis: isUnidentified, mayAwaitElements: isUnidentified && !c.handlesExecErrors}
	}
}

// endStepwiseExec precedes the dispatch of each request, and reports whether it has answered that request.
func (c *connection) endStepwiseExec(arguments [][]byte) (isAnswered bool) {
	if c.lastExec == nil {
		return false
	}
	hasFailed := c.lastExec.hasFailed.Load()
	c.lastExec.hasSuccessor.Store(true)
	c.lastExec, c.handlesExecErrors = nil, c.handlesExecErrors || hasFailed
	if isAnswered = hasFailed && len(arguments) == 1 && isKeyword(arguments[0], "discard") && len(c.unqueuedGuards) == 0; isAnswered {
		c.beginCall(nil, arguments)
		c.queueReply(replyOK)
	}
	return isAnswered
}

// recordExecError runs on the writer. If the client then stays silent, it gets the result of formatClosingError and is disconnected.
func (c *connection) recordExecError(exec *stepwiseExec, reply []byte) {
	if exec.hasFailed.Store(true); !exec.mayAwaitElements {
		return
	}
	cause := string(reply[1:min(len(reply)-len("\r\n"), maxRepeatedErrorBytes)])
	time.AfterFunc(execErrorTimeout, func() {
		if c.stopWaitingInputUnless(&exec.hasSuccessor) {
			fiber.CorkOutput(c.socket) // phpredis reconnects only if the FIN precedes its next command.
			c.pipeline.appendComplete(newRequest(c.pipeline, resp.RESP2), formatClosingError(cause, exec.commandCount))
			c.pipeline.closeInput()
		}
	})
}

// formatClosingError returns a line for each of commandCount commands. phpredis splits its input at LF, so it reads an
// error for each. Only the last line ends in CRLF, and it has a second CR, so redis-cli exits with a protocol error. After
// valid replies to its next MULTI and CHECK it would reconnect, and run the writes of that transaction without them.
func formatClosingError(cause string, commandCount int) []byte {
	line, lineCount := closingErrorPrefix+cause, min(max(commandCount, 1), maxClosingErrorCount)
	return []byte(strings.Repeat(line+" \n", lineCount-1) + line + "\r\r\n")
}
