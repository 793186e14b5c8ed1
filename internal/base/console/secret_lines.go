package console

import (
	"context"
	"errors"
	"io"
	"time"
)

// pasteGap is the longest pause between two parts of one paste.
const pasteGap = 300 * time.Millisecond

// ReadSecretLines reads lines without echo until getPrompt, which receives the text so far, returns an empty prompt,
// or the input ends. On a terminal it then discards the rest of a paste, which the shell would run and record.
func ReadSecretLines(ctx context.Context, getPrompt func(text string) string) (text string, err error) {
	for prompt := getPrompt(text); prompt != ""; prompt = getPrompt(text) {
		line, err := ReadSecret(ctx, prompt)
		if errors.Is(err, io.EOF) && text != "" {
			break
		}
		if err != nil {
			return "", err
		}
		text += line + "\n"
	}
	if IsInteractive() {
		err = discardPendingInput()
	}
	return text, err
}
