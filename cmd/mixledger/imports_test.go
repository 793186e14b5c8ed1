package main

import (
	"go/build"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestProductionCodeImportsNothingFromLab(t *testing.T) {
	checkImporters(t, "/internal/lab/", regexp.MustCompile(`_test\.go$|^(internal/lab|test)/|^cmd/mixledger/(bench|audit|localnet)\w*\.go$`))
}

// The console would add SQLite to a phone's library.
func TestOnlyCommandsImportTheConsole(t *testing.T) {
	checkImporters(t, "/internal/office/console", regexp.MustCompile(`^(internal/office/console|internal/lab/localnet|cmd)/`))
}

// checkImporters reports each file that imports a path which contains part, unless its name matches exempt.
func checkImporters(t *testing.T, part string, exempt *regexp.Regexp) {
	const root = "../../"
	checkedCount := 0
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		name := strings.TrimPrefix(filepath.ToSlash(path), root)
		if err != nil || filepath.Ext(name) != ".go" || exempt.MatchString(name) {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		checkedCount++
		for _, imported := range file.Imports {
			if strings.Contains(imported.Path.Value, part) {
				t.Errorf("%s imports %s", name, imported.Path.Value)
			}
		}
		return nil
	})
	if err != nil || checkedCount < 100 {
		t.Fatalf("checked %d files; error %v", checkedCount, err)
	}
}

// A phone's binary is this package and its imports. Of the office it needs only the formats of codes and files.
func TestWalletProgramImportsNoServer(t *testing.T) {
	forbidden := regexp.MustCompile(`^internal/(node|consensus|lab|office|ledger/(state|system)|storage/(store|history)|transport/mesh|mixnet/mix$)`)
	allowed := regexp.MustCompile(`^internal/office/(enrolment|payout|sheet)$`)
	isListed := map[string]bool{}
	for pending := []string{"cmd/phonewallet"}; len(pending) > 0; pending = pending[1:] {
		parsed, err := build.ImportDir("../../"+pending[0], 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, path := range parsed.Imports {
			name, isOwn := strings.CutPrefix(path, "github.com/bilvana/mixledger/")
			if isOwn && forbidden.MatchString(name) && !allowed.MatchString(name) {
				t.Errorf("%s imports %s", pending[0], name)
			} else if isOwn && !isListed[name] {
				isListed[name], pending = true, append(pending, name)
			}
		}
	}
	if !isListed["client"] {
		t.Fatalf("found the packages %v, expected client among them", isListed)
	}
}
