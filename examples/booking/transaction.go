package booking

import (
	"context"
	"fmt"

	"github.com/redis/go-redis/v9"
)

// transaction is the content of one MULTI/EXEC.
type transaction struct {
	commands [][]any
	// refusals maps the index of each CHECK to the error for its failure.
	refusals map[int]error
}

func (t *transaction) addCommand(arguments ...any) { t.commands = append(t.commands, arguments) }

func (t *transaction) addCheck(refusal error, key string, condition ...any) {
	if t.refusals == nil {
		t.refusals = map[int]error{}
	}
	t.refusals[len(t.commands)] = refusal
	t.addCommand(append([]any{"CHECK", key}, condition...)...)
}

// executeWithRetries sends the transaction with sendUntilAnswered, and converts -CHECKFAILED to its refusal.
func (t *transaction) executeWithRetries(ctx context.Context, client redis.UniversalClient) (hasUnknownAttempt bool, err error) {
	hasUnknownAttempt, err = sendUntilAnswered(ctx, client, func() error {
		pipeline := client.TxPipeline()
		for _, arguments := range t.commands {
			pipeline.Do(ctx, arguments...)
		}
		_, err := pipeline.Exec(ctx)
		return err
	})
	if err == nil {
		return hasUnknownAttempt, nil
	}
	var index int
	if _, scanErr := fmt.Sscanf(err.Error(), "CHECKFAILED %d", &index); scanErr == nil && t.refusals[index] != nil {
		return hasUnknownAttempt, fmt.Errorf("%w (%s)", t.refusals[index], t.commands[index][1])
	}
	if redis.HasErrorPrefix(err, "ABORTED") {
		return hasUnknownAttempt, ErrAborted
	}
	return hasUnknownAttempt, err
}
