package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func executeCommandLine(t *testing.T, commandLine string) error {
	command, err := buildParser(t.Context()).Parse(strings.Fields(commandLine))
	if err != nil {
		t.Fatal(err)
	}
	return executeCommand(command)
}

func TestLostOutputFailsTheCommand(t *testing.T) {
	shell := newWalletShell(t)
	shell.requireSuccess("create")
	readOnly, err := os.Open("stdin")
	shell.requireNoError(err)
	original := os.Stdout
	os.Stdout = readOnly
	err = executeCommandLine(t, "wallet phrase")
	os.Stdout = original
	shell.requireNoError(readOnly.Close())
	if err == nil || !strings.Contains(err.Error(), "output is lost") {
		t.Errorf("wallet phrase returned %v, expected the write error", err)
	}
}

func TestNoOutputReplacesAnInput(t *testing.T) {
	shell := newWalletShell(t)
	shell.writeFile("list.csv", "\ufeffrow,account,amount,reference,status,reason\n2,100008,5,,unpaid,\n")
	shell.writeFile("code-2.png", "\x89PNG")
	shell.requireNoError(os.Link("list.csv", "link.csv"))
	for _, commandLine := range []string{
		"payout run list.csv --name a --key k --api localhost:1 --report ./list.csv",
		"export payout list.csv --name a --chain c --out link.csv",
		"registrar enrol list.csv --period p --key k --api localhost:1 --out list.csv",
		"wallet scan code-2.png --qr code-2.png",
		"wallet scan code-2.png --qr code.png",
	} {
		if err := executeCommandLine(t, commandLine); err == nil || !strings.Contains(err.Error(), "is an input of this command") {
			t.Errorf("%s returned %v, expected a refusal", commandLine, err)
		}
	}
}

func TestCommandsPrintOnlyToTheCheckedOutput(t *testing.T) {
	uncheckedOutput := regexp.MustCompile(`fmt\.Print|os\.Stdout`)
	paths, _ := filepath.Glob("*.go") // The pattern is valid.
	for _, path := range paths {
		source, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if path != "output.go" && !strings.HasSuffix(path, "_test.go") && uncheckedOutput.Match(source) {
			t.Errorf("%s uses %s, expected standardOutput", path, uncheckedOutput.Find(source))
		}
	}
}
