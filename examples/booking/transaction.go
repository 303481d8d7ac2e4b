package booking

import (
	"context"
	"fmt"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/examples/onetripexec"
)

type key = onetripexec.Key

// transaction is the content of one onetrip_exec.
type transaction struct {
	commands []onetripexec.Command
	// refusals maps the index of each CHECK to the error for its failure.
	refusals map[int]error
}

func (t *transaction) addCommand(arguments ...any) { t.commands = append(t.commands, arguments) }

func (t *transaction) addCheck(refusal error, checkedKey key, condition ...any) {
	if t.refusals == nil {
		t.refusals = map[int]error{}
	}
	t.refusals[len(t.commands)] = refusal
	t.addCommand(append([]any{"CHECK", checkedKey}, condition...)...)
}

// executeWithRetries sends the transaction with sendUntilAnswered, and converts -CHECKFAILED to its refusal.
func (t *transaction) executeWithRetries(ctx context.Context, client redis.UniversalClient) error {
	_, err := sendUntilAnswered(ctx, client, func() ([]any, error) { return onetripexec.RunCommands(ctx, client, t.commands...) })
	if err == nil {
		return nil
	}
	var index int
	if _, scanErr := fmt.Sscanf(err.Error(), "CHECKFAILED %d", &index); scanErr == nil && t.refusals[index] != nil {
		return fmt.Errorf("%w (%s)", t.refusals[index], t.commands[index][1])
	}
	if redis.HasErrorPrefix(err, "ABORTED") {
		return ErrAborted
	}
	return err
}
