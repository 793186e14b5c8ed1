package console

import (
	"os"

	"golang.org/x/sys/windows"
)

func discardPendingInput() error {
	handle := windows.Handle(os.Stdin.Fd())
	for {
		event, err := windows.WaitForSingleObject(handle, uint32(pasteGap.Milliseconds()))
		if err != nil || event != windows.WAIT_OBJECT_0 {
			return err
		}
		if err := windows.FlushConsoleInputBuffer(handle); err != nil {
			return err
		}
	}
}
