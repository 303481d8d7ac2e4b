# An import merged keys with invalid UTF-16

## Symptom

Found by a model that tested unconfirmed leads in the operator's tools. Lone surrogates became U+FFFD, so two keys merged, with exit status 0.

## Cause

The decoder of `golang.org/x/text` substitutes that character, and has no strict mode.

## Fix

A small decoder emits an invalid UTF-8 byte instead, and the JSON parser rejects the line. Rejecting every U+FFFD would have refused valid keys.

## Test

`TestInvalidUTF16StaysInvalid`.
