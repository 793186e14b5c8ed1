// Package qr converts between text and images of QR codes.
package qr

import (
	"bytes"
	"errors"
	"fmt"
	"image"
	_ "image/jpeg" // registers the format of photos and camera frames
	_ "image/png"  // registers the format of screenshots

	"github.com/makiuchi-d/gozxing"
	zxingqr "github.com/makiuchi-d/gozxing/qrcode"
	"github.com/skip2/go-qrcode"
	"golang.org/x/image/draw"
)

const maxPixelCount = 52_000_000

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

// Decode returns the text of the QR code in a PNG or JPEG image.
func Decode(data []byte) (string, error) { return decodeAtScales(data, 3) }

// DecodeFrame is Decode for a camera's frames. It tries one scale, since most hold no code and the next one follows.
func DecodeFrame(data []byte) (string, error) { return decodeAtScales(data, 1) }

func decodeAtScales(data []byte, scaleCount int) (string, error) {
	config, _, err := image.DecodeConfig(bytes.NewReader(data))
	if err != nil {
		return "", ErrNotImage
	}
	if int64(config.Width)*int64(config.Height) > maxPixelCount {
		return "", fmt.Errorf("the picture has %d by %d pixels; the limit is %d million", config.Width, config.Height, maxPixelCount/1_000_000)
	}
	picture, _, err := image.Decode(bytes.NewReader(data))
	if err != nil {
		return "", ErrNotImage
	}
	if photo, isJPEG := picture.(*image.YCbCr); isJPEG {
		picture = &image.Gray{Pix: photo.Y, Stride: photo.YStride, Rect: photo.Rect}
	}
	// The detector fails at some scales on an image that it reads at another.
	longSide := max(config.Width, config.Height)
	for _, size := range []int{min(longSide, 1600), min(longSide*2/3, 900), min(longSide*3/2, 2400)}[:scaleCount] {
		scaled := picture
		if size != longSide {
			target := image.NewGray(image.Rect(0, 0, max(1, config.Width*size/longSide), max(1, config.Height*size/longSide)))
			draw.ApproxBiLinear.Scale(target, target.Rect, picture, picture.Bounds(), draw.Src, nil)
			scaled = target
		}
		bitmap, err := gozxing.NewBinaryBitmapFromImage(scaled)
		if err != nil {
			return "", err
		}
		if result, err := zxingqr.NewQRCodeReader().Decode(bitmap, map[gozxing.DecodeHintType]any{gozxing.DecodeHintType_TRY_HARDER: true}); err == nil {
			return result.GetText(), nil
		}
	}
	return "", ErrNotFound
}
