package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/alecthomas/kong"
)

// standardOutput is what every command prints to, so that executeCommand sees each failed write.
var standardOutput = new(checkedOutput)

// checkedOutput writes to os.Stdout and keeps the first error.
type checkedOutput struct{ firstError atomic.Pointer[error] }

func (o *checkedOutput) Write(data []byte) (int, error) {
	size, err := os.Stdout.Write(data)
	if err != nil {
		o.firstError.CompareAndSwap(nil, &err)
	}
	return size, err
}

// executeCommand runs command unless it would replace one of its inputs, and fails if its output was lost.
func executeCommand(command *kong.Context) error {
	if err := checkOutputPaths(command); err != nil {
		return err
	}
	err := command.Run()
	if writeError := standardOutput.firstError.Swap(nil); err == nil && writeError != nil {
		return fmt.Errorf("the command took effect, but its output is lost: %w", *writeError)
	}
	return err
}

// outputFlagNames lists the flags that name a file which a command replaces.
var outputFlagNames = []string{"out", "report", "qr"}

// listPaths returns the files that command replaces, and its other values that may name a file.
func listPaths(command *kong.Context) (outputs, inputs []string) {
	values := slices.Clone(command.Selected().Positional)
	for _, flag := range command.Flags() {
		if flag.PlaceHolder == "FILE" {
			values = append(values, flag.Value)
		}
	}
	for _, value := range values {
		switch target := value.Target.Interface().(type) {
		case []string:
			inputs = append(inputs, target...)
		case string:
			if !slices.Contains(outputFlagNames, value.Name) {
				inputs = append(inputs, target)
			} else if outputs = append(outputs, target); value.Name == "qr" && target != "" {
				outputs = append(outputs, listLaterPictures(target)...)
			}
		}
	}
	return outputs, inputs
}

// listLaterPictures returns the files that the second and later parts of a code written to path would replace.
func listLaterPictures(path string) (paths []string) {
	const maxPartCount = 99
	extension := filepath.Ext(path)
	for number := 2; number <= maxPartCount; number++ {
		paths = append(paths, fmt.Sprintf("%s-%d%s", strings.TrimSuffix(path, extension), number, extension))
	}
	return paths
}

// checkOutputPaths refuses an output that is one of command's inputs, under any name.
func checkOutputPaths(command *kong.Context) error {
	outputs, inputs := listPaths(command)
	for _, input := range inputs {
		inputInfo, err := os.Stat(input)
		if input == "-" {
			inputInfo, err = os.Stdin.Stat()
		}
		if err != nil || !inputInfo.Mode().IsRegular() {
			continue
		}
		for _, output := range outputs {
			if outputInfo, err := os.Stat(output); err == nil && os.SameFile(inputInfo, outputInfo) {
				return fmt.Errorf("%s is an input of this command, so it is never replaced; choose another output file", output)
			}
		}
	}
	return nil
}
