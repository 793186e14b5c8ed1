// Package qr converts between text and images of QR codes.
package qr

import (
	"bytes"
	"errors"
	"fmt"
	"image"
	_ "image/jpeg" // registers the format of photos and camera frames
	_ "image/png"  // registers the format of screenshots
	"slices"

	"github.com/makiuchi-d/gozxing"
	zxingqr "github.com/makiuchi-d/gozxing/qrcode"
	"github.com/skip2/go-qrcode"
	"golang.org/x/image/draw"

	"github.com/bilvana/mixledger/internal/storage/vfs"
)

const (
	maxPixelCount = 52_000_000
	// maxScanCount bounds the passes over a progressive JPEG image, each of which takes only a few bytes. Encoders write 10.
	maxScanCount = 64
	// maxFinderPatterns bounds the detector's candidates, since its search is cubic in them. One code has 3.
	maxFinderPatterns = 256
)

// Errors of Decode.
var (
	ErrNotImage = errors.New("the file is not a PNG or JPEG picture")
	ErrNotFound = errors.New("no QR code was found in the picture; take it closer, with the whole code in view")
)

// Encode returns a PNG image. A screen is not scratched or folded, so the lowest error correction is enough, and gives
// the largest modules.
func Encode(text string) ([]byte, error) {
	const pixelsPerModule = 10
	return qrcode.Encode(text, qrcode.Low, -pixelsPerModule)
}

// EncodeForPrint is Encode with the error correction that paper needs.
func EncodeForPrint(text string) ([]byte, error) {
	const pixelsPerModule = 8
	return qrcode.Encode(text, qrcode.Medium, -pixelsPerModule)
}

// WriteFile writes the image of text that encode returns. It replaces only a PNG file, and does nothing if path is empty.
func WriteFile(path, text string, encode func(string) ([]byte, error)) error {
	if path == "" {
		return nil
	}
	picture, err := encode(text)
	if err != nil {
		return err
	}
	return vfs.ReplaceSameFormat(path, picture, len("\x89PNG"))
}

// variantCount is the number of ways in which decodeVariant presents a picture. The detector misses about one code in
// seven at any one scale and orientation, and misses it every time (journal/wallet-page.md).
const variantCount = 8

// Decode returns the text of the QR code in a PNG or JPEG image.
func Decode(data []byte) (string, error) {
	picture, err := decodeImage(data)
	if err != nil {
		return "", err
	}
	// The output of Encode needs no detector.
	text, err := readCode(picture, gozxing.DecodeHintType_PURE_BARCODE)
	for variant := 0; err != nil && variant < variantCount; variant++ {
		text, err = decodeVariant(picture, variant)
	}
	return text, err
}

// DecodeFrame is Decode for a camera's frames, of which most hold no code. It tries one variant, which changes with
// frameIndex.
func DecodeFrame(data []byte, frameIndex uint32) (string, error) {
	picture, err := decodeImage(data)
	if err != nil {
		return "", err
	}
	return decodeVariant(picture, int(frameIndex%variantCount))
}

func decodeImage(data []byte) (image.Image, error) {
	config, format, err := image.DecodeConfig(bytes.NewReader(data))
	if err != nil || config.Width == 0 || config.Height == 0 {
		return nil, ErrNotImage
	}
	if int64(config.Width)*int64(config.Height) > maxPixelCount {
		return nil, fmt.Errorf("the picture has %d by %d pixels; the limit is %d million", config.Width, config.Height, maxPixelCount/1_000_000)
	}
	if count := bytes.Count(data, []byte("\xff\xda\x00")); format == "jpeg" && count > maxScanCount {
		return nil, fmt.Errorf("the JPEG picture has %d scans; the limit is %d", count, maxScanCount)
	}
	picture, _, err := image.Decode(bytes.NewReader(data))
	if err != nil {
		return nil, ErrNotImage
	}
	if photo, isJPEG := picture.(*image.YCbCr); isJPEG {
		return &image.Gray{Pix: photo.Y, Stride: photo.YStride, Rect: photo.Rect}, nil
	}
	return picture, nil
}

func decodeVariant(picture image.Image, variant int) (string, error) {
	size := picture.Bounds().Size()
	longSide := max(size.X, size.Y)
	target := [...]int{min(longSide, 1600), min(longSide*3/2, 2000), min(longSide*4/5, 900), min(longSide*5/4, 1300)}[variant/2]
	scaled := image.NewGray(image.Rect(0, 0, max(1, size.X*target/longSide), max(1, size.Y*target/longSide)))
	if target == longSide {
		draw.Draw(scaled, scaled.Rect, picture, picture.Bounds().Min, draw.Src)
	} else {
		draw.ApproxBiLinear.Scale(scaled, scaled.Rect, picture, picture.Bounds(), draw.Src, nil)
	}
	if variant%2 == 1 {
		slices.Reverse(scaled.Pix) // a half turn
	}
	return readCode(scaled, gozxing.DecodeHintType_TRY_HARDER)
}

// readCode also reads light modules on a dark background, as a forced dark mode or colour inversion shows them.
func readCode(picture image.Image, hint gozxing.DecodeHintType) (string, error) {
	source := gozxing.NewLuminanceSourceFromImage(picture)
	for _, polarity := range []gozxing.LuminanceSource{source, source.Invert()} {
		bitmap, err := gozxing.NewBinaryBitmap(gozxing.NewHybridBinarizer(polarity))
		if err != nil {
			return "", err
		}
		hints := map[gozxing.DecodeHintType]any{hint: true, gozxing.DecodeHintType_NEED_RESULT_POINT_CALLBACK: limitFinderPatterns(bitmap)}
		result, err := zxingqr.NewQRCodeReader().Decode(bitmap, hints)
		if err == nil {
			return result.GetText(), nil
		}
	}
	return "", ErrNotFound
}

// limitFinderPatterns returns a callback that ends the detector's scan after maxFinderPatterns, by erasing bitmap.
func limitFinderPatterns(bitmap *gozxing.BinaryBitmap) gozxing.ResultPointCallback {
	patternCount := 0
	return func(gozxing.ResultPoint) {
		if patternCount++; patternCount == maxFinderPatterns {
			matrix, _ := bitmap.GetBlackMatrix() // It is cached, since the detector is reading it.
			matrix.Clear()
		}
	}
}
