package wallet

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/base/textcode"
)

// CodeKind says what a scanned or pasted text is.
type CodeKind string

// The kinds of code.
const (
	CodeRequest CodeKind = "request"       // from a seller; see ParseRequest
	CodePayment CodeKind = "payment"       // from a buyer, to carry
	CodeQuery   CodeKind = "balance_query" // to carry
	CodeReceipt CodeKind = "receipt"       // from a carrier: the outcome of a payment or the answer to a query
)

const (
	// maxPartSize is the most characters of a code in one QR image. Cameras read larger ones in fewer than half of
	// their frames (journal/wallet-page.md).
	maxPartSize = 420
	// maxPrintedPartSize is maxPartSize for paper, which is read from one photo. It fits an image with any text.
	maxPrintedPartSize = 2000
	maxPartCount       = 9999
	maxTextSize        = 256 << 10
)

var (
	codeKinds = map[string]CodeKind{
		client.PaymentCodePrefix: CodePayment, client.BalanceCodePrefix: CodeQuery, client.ReceiptCodePrefix: CodeReceipt, client.BalanceReplyPrefix: CodeReceipt,
	}
	partPattern = regexp.MustCompile(`^PART1:([0-9A-F]{8}):(\d{1,4})/(\d{1,4}):(\S+)$`)

	errNoCode       = NewError(KindInvalidCode, "error.no_code")
	errSeveralCodes = NewError(KindInvalidCode, "error.several_codes")
)

// FindCode returns the first code in text, which may have words around it and line breaks inside it. For a request it
// returns text itself.
func FindCode(text string) (kind CodeKind, code string, _ error) {
	text = text[:min(len(text), maxPartCount*maxPartSize)]
	match, err := textcode.Find(text, slices.Sorted(maps.Keys(codeKinds))...)
	switch {
	case err == nil:
		return codeKinds[match.Prefix], match.Code, nil
	case errors.Is(err, textcode.ErrDamaged):
		return "", "", fmt.Errorf("%w: %w", client.ErrInvalidCode, err)
	case errors.Is(err, textcode.ErrSeveral):
		return "", "", errSeveralCodes
	case HasRequest(text):
		return CodeRequest, text, nil
	}
	return "", "", errNoCode
}

func computeCodeDigest(code string) string {
	digest := sha256.Sum256([]byte(code))
	return fmt.Sprintf("%X", digest[:16])
}

// SplitCode returns the texts of the QR images that show code, one after the other.
func SplitCode(code string) []string { return splitCode(code, maxPartSize) }

// SplitCodeForPrint is SplitCode with fewer and larger images.
func SplitCodeForPrint(code string) []string { return splitCode(code, maxPrintedPartSize) }

func splitCode(code string, partSize int) []string {
	partCount := (len(code) + partSize - 1) / partSize
	if partCount <= 1 {
		return []string{code}
	}
	parts, digest := make([]string, partCount), computeCodeDigest(code)
	for index := range parts {
		parts[index] = fmt.Sprintf("PART1:%.8s:%d/%d:%s", digest, index+1, partCount, code[index*len(code)/partCount:(index+1)*len(code)/partCount])
	}
	return parts
}

// Assembler joins the parts of SplitCode, in any order and with repeats. The zero value is ready, and it is safe for
// concurrent use.
type Assembler struct {
	mutex  sync.Mutex
	digest string
	parts  []string
}

// Progress is the state of an Assembler.
type Progress struct {
	Code      string `json:"code"` // empty until every part is read
	ReadCount int    `json:"read_count"`
	PartCount int    `json:"part_count"`
}

// Add takes the text of one QR image. Text that is not a part is a whole code, and a part of another code starts over.
func (a *Assembler) Add(text string) Progress {
	match := partPattern.FindStringSubmatch(strings.TrimSpace(text))
	if match == nil {
		return Progress{Code: text, ReadCount: 1, PartCount: 1}
	}
	number, _ := strconv.Atoi(match[2]) // The pattern admits only digits.
	partCount, _ := strconv.Atoi(match[3])
	if number < 1 || number > partCount || partCount > maxPartCount {
		return Progress{Code: text, ReadCount: 1, PartCount: 1}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.digest != match[1] || len(a.parts) != partCount {
		a.digest, a.parts = match[1], make([]string, partCount)
	}
	a.parts[number-1] = match[4]
	progress := Progress{ReadCount: len(slices.DeleteFunc(slices.Clone(a.parts), func(part string) bool { return part == "" })), PartCount: partCount}
	if progress.ReadCount == partCount {
		progress.Code, a.parts = strings.Join(a.parts, ""), nil
	}
	return progress
}
