package qr

import (
	"bytes"
	"crypto/sha512"
	"encoding/base32"
	"errors"
	"image"
	"image/color"
	"image/jpeg"
	"image/png"
	"slices"
	"strings"
	"testing"

	"github.com/makiuchi-d/gozxing"
	"github.com/makiuchi-d/gozxing/qrcode/detector"
	"golang.org/x/image/draw"
	"golang.org/x/image/math/f64"
)

// takePhoto returns a JPEG image of width pixels, with code tilted on a grey background.
func takePhoto(t testing.TB, code []byte, width int) []byte {
	photo := image.NewRGBA(image.Rect(0, 0, width, width*3/4))
	draw.Draw(photo, photo.Rect, image.NewUniform(color.Gray{Y: 90}), image.Point{}, draw.Src)
	if source, err := png.Decode(bytes.NewReader(code)); err == nil {
		scale := float64(width) / 2 / float64(source.Bounds().Dx())
		transform := f64.Aff3{scale, -scale / 6, float64(width) / 4, scale / 6, scale, float64(width) / 12}
		draw.ApproxBiLinear.Transform(photo, transform, source, source.Bounds(), draw.Over, nil)
	}
	var encoded bytes.Buffer
	if err := jpeg.Encode(&encoded, photo, nil); err != nil {
		t.Fatal(err)
	}
	return encoded.Bytes()
}

func TestDecodeReadsScreenshotsAndPhotos(t *testing.T) {
	text := "PAY2:" + strings.Repeat("ABC234XYZ", 45)
	code, err := Encode(text)
	if err != nil {
		t.Fatal(err)
	}
	for index, picture := range [][]byte{code, takePhoto(t, code, 640), takePhoto(t, code, 2000)} {
		if actual, err := Decode(picture); err != nil || actual != text {
			t.Errorf("picture %d gave %q, %v", index, actual, err)
		}
	}
	for expected, picture := range map[error][]byte{ErrNotFound: takePhoto(t, nil, 320), ErrNotImage: code[:len(code)/2]} {
		if _, err := Decode(picture); !errors.Is(err, expected) {
			t.Errorf("error = %v, expected %v", err, expected)
		}
	}
}

func TestInvertedCodeIsRead(t *testing.T) {
	text := "PAY2:" + strings.Repeat("ABC234XYZ", 20)
	code, _ := Encode(text)
	source, err := png.Decode(bytes.NewReader(code))
	if err != nil {
		t.Fatal(err)
	}
	slices.Reverse(source.(*image.Paletted).Palette)
	var inverted bytes.Buffer
	if err := png.Encode(&inverted, source); err != nil {
		t.Fatal(err)
	}
	photo := takePhoto(t, inverted.Bytes(), 640)
	for index, picture := range [][]byte{inverted.Bytes(), photo} {
		if actual, err := Decode(picture); err != nil || actual != text {
			t.Errorf("picture %d gave %q, %v", index, actual, err)
		}
	}
	if actual, err := DecodeFrame(photo, 0); err != nil || actual != text {
		t.Errorf("the camera frame gave %q, %v", actual, err)
	}
}

// A single pass of the detector misses some of these screenshots.
func TestEveryCodeIsReadFromAStillScreen(t *testing.T) {
	for index := range 40 {
		digest := sha512.Sum512([]byte{byte(index)})
		text := strings.Repeat(base32.StdEncoding.EncodeToString(digest[:60]), 4)
		code, _ := Encode(text)
		source, err := png.Decode(bytes.NewReader(code))
		if err != nil {
			t.Fatal(err)
		}
		screen := image.NewGray(image.Rect(0, 0, 360, 400))
		draw.BiLinear.Scale(screen, image.Rect(28, 50, 332, 354), source, source.Bounds(), draw.Src, nil)
		var frame bytes.Buffer
		actual, err := "", jpeg.Encode(&frame, screen, nil)
		for frameIndex := uint32(0); frameIndex < variantCount && actual == ""; frameIndex++ {
			actual, err = DecodeFrame(frame.Bytes(), frameIndex)
		}
		if actual != text {
			t.Errorf("code %d gave %q, %v", index, actual, err)
		}
	}
}

func BenchmarkDecode(b *testing.B) {
	code, _ := Encode("PAY2:" + strings.Repeat("ABC234XYZ", 45))
	for name, picture := range map[string][]byte{"frame": takePhoto(b, code, 1280), "empty frame": takePhoto(b, nil, 1280), "12 MP photo": takePhoto(b, code, 4000)} {
		decode := Decode
		if strings.HasSuffix(name, "frame") {
			frameIndex := uint32(0)
			decode = func(data []byte) (string, error) { frameIndex++; return DecodeFrame(data, frameIndex) }
		}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, _ = decode(picture)
			}
		})
	}
}

// Without the bound, the search of this picture takes minutes.
func TestPictureWithThousandsOfFinderPatternsIsRefused(t *testing.T) {
	const size, pitch = 1280, 24
	picture := image.NewGray(image.Rect(0, 0, size, size))
	for index := range picture.Pix {
		x, y := index%size, index/size
		moduleSize := 2 + (x/pitch+y/pitch)%2
		column, row := x%pitch/moduleSize-4, y%pitch/moduleSize-4
		if ring := max(column, -column, row, -row); ring == 2 || ring > 3 {
			picture.Pix[index] = 255
		}
	}
	bitmap, _ := gozxing.NewBinaryBitmapFromImage(picture)
	matrix, _ := bitmap.GetBlackMatrix()
	finder := detector.NewFinderPatternFinder(matrix, limitFinderPatterns(bitmap))
	_, _ = finder.Find(nil)
	if count := len(finder.GetPossibleCenters()); count != maxFinderPatterns {
		t.Fatalf("the detector compared %d patterns, expected %d", count, maxFinderPatterns)
	}
	if _, err := readCode(picture, gozxing.DecodeHintType_TRY_HARDER); !errors.Is(err, ErrNotFound) {
		t.Fatalf("error = %v, expected ErrNotFound", err)
	}
}

func TestJPEGWithTooManyScansIsRefused(t *testing.T) {
	photo := takePhoto(t, nil, 32)
	scanStart, end := bytes.Index(photo, []byte("\xff\xda")), len(photo)-2
	repeated := slices.Concat(photo[:end], bytes.Repeat(photo[scanStart:end], maxScanCount), photo[end:])
	if _, err := Decode(repeated); err == nil || !strings.Contains(err.Error(), "65 scans") {
		t.Fatalf("error = %v, expected a refusal of 65 scans", err)
	}
}
