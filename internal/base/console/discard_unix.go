//go:build unix

package console

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
	"golang.org/x/term"
)

func discardPendingInput() error {
	descriptor := int(os.Stdin.Fd())
	state, err := term.MakeRaw(descriptor) // Raw mode also delivers a line that has no line break.
	if err != nil {
		return err
	}
	defer func() { _ = term.Restore(descriptor, state) }()
	for buffer := make([]byte, maxLineSize); ; {
		readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, int(pasteGap.Milliseconds()))
		if errors.Is(err, unix.EINTR) {
			continue
		}
		if err != nil || readyCount == 0 {
			return err
		}
		if _, err := os.Stdin.Read(buffer); err != nil {
			return err
		}
	}
}
