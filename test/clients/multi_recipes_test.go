package clients

import (
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
)

// runRecipe sends one command, or several that ";" separates between MULTI and EXEC. It returns their replies or error as text.
func runRecipe(t *testing.T, client redis.Cmdable, recipe string) string {
	pipeline := client.Pipeline()
	if strings.Contains(recipe, ";") {
		pipeline = client.TxPipeline()
	}
	for line := range strings.SplitSeq(recipe, ";") {
		var arguments []any
		for word := range strings.FieldsSeq(line) {
			arguments = append(arguments, word)
		}
		pipeline.Do(t.Context(), arguments...)
	}
	commands, err := pipeline.Exec(t.Context())
	if err != nil {
		return err.Error()
	}
	var replies []string
	for _, command := range commands {
		replies = append(replies, fmt.Sprint(command.(*redis.Cmd).Val()))
	}
	return strings.Join(replies, " ")
}

// The booking page of release 482090b gave these recipes, with MULTI and bare commands.
func TestRecipesWithoutOnetripExecKeepWorking(t *testing.T) {
	const (
		hold = "CHECK $:unsold EXISTS; CHECK $:unsold GE 1; CHECK $:seat:# ABSENT; CHECK $:customer:ann LE 5; CHECK $:available GE 1;" +
			"TOKEN $:available ID#; DECRBY $:available 1; INCRBY $:customer:ann 1; SET $:seat:# held:ID#:ann PX 600000;" +
			"ONEXPIRE $:seat:# $:available 1; ONEXPIRE $:seat:# $:customer:ann -1"
		checks  = "CHECK $:seat:# NE sold:ID#:ann; CHECK $:seat:# EQ held:ID#:ann;"
		extend  = checks + "PEXPIRE $:seat:# 900000 GT"
		confirm = checks + "DECRBY $:unsold 1; SET $:seat:# sold:ID#:ann"
		release = checks + "INCRBY $:available 1; DECRBY $:customer:ann 1; DEL $:seat:#"
	)
	seed := startShardedCluster(t)
	for tag, client := range map[string]redis.Cmdable{
		"{plain}": newPlainClient(t, &redis.Options{Addr: seed.ClientAddress}), "{cluster}": newClusterClient(t, seed.ShardAddress),
	} {
		for _, step := range []struct{ seat, recipe, expected string }{
			{"", "MSETNX $:unsold 40 $:available 40", "1"},
			{"1", hold, "OK OK OK OK OK OK 39 1 OK OK OK"},
			{"1", hold, "OK OK OK OK OK OK 39 1 OK OK OK"},
			{"1", extend, "OK OK 1"},
			{"1", confirm, "OK OK 39 OK"},
			{"1", release, "CHECKFAILED 0 $:seat:1"},
			{"2", hold, "OK OK OK OK OK OK 38 2 OK OK OK"},
			{"2", release, "OK OK 39 1 1"},
			{"2", confirm, "CHECKFAILED 1 $:seat:2"},
			{"2", "RESOLVE $:available ID# 60", "[committed [OK OK OK OK OK OK 38 2 OK OK OK]]"},
			{"3", "RESOLVE $:available ID# 60", "[aborted]"},
			{"3", "STALEGET $:seat:#", "[<nil>]"},
			{"4", "ONCE ID# INCREX $:available BYINT -2 LBOUND 0", "[37 -2]"},
		} {
			names := strings.NewReplacer("$", tag, "#", step.seat)
			if actual, expected := runRecipe(t, client, names.Replace(step.recipe)), names.Replace(step.expected); actual != expected {
				t.Fatalf("%s replied %s, expected %s", names.Replace(step.recipe), actual, expected)
			}
		}
	}
}
