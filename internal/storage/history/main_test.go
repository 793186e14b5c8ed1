package history

import (
	"testing"

	"github.com/bilvana/mixledger/internal/lab/ballast"
)

func TestMain(m *testing.M) { ballast.RunTests(m) }
