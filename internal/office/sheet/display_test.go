package sheet

import "testing"

func TestFormattedIdentifierKeepsItsLiteralsAndZeros(t *testing.T) {
	for code, expected := range map[string]string{
		`"HH-"00000`: "HH-01234", `"2027/04/"000`: "2027/04/1234", `"+256"0`: "+2561234", `0#" "##" "#`: "01 23 4",
		`000"."0\-00`: "001.2-34", `"رقم "General`: "رقم 1234", `[Red]00000;0`: "01234", `#,##0.00`: "1234", `General`: "1234", `@`: "1234",
	} {
		styles := styleTable{customFormats: map[int]numberFormat{200: parseNumberFormat(code)}, formatIDs: []int{200}}
		scanner := rowScanner{book: &workbook{styles: styles}}
		if actual, err := scanner.decodeCell([]byte("1234")).FormatText(); err != nil || actual != expected {
			t.Errorf("format %s gave %q, %v; expected %q", code, actual, err, expected)
		}
	}
}
