package webdevice

import (
	"fmt"
	"image"
	"io"

	"github.com/makiuchi-d/gozxing"
	"github.com/makiuchi-d/gozxing/qrcode"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/sync/pairing"
)

// maxPixels is twice what the page sends.
const maxPixels = 2 << 20

// scan returns the invitation that a picture shows, or "". The picture has a byte for each pixel, in rows of a width.
func scan(width int, picture io.Reader) (string, error) {
	pixels, err := io.ReadAll(io.LimitReader(picture, maxPixels+1))
	if err != nil || width <= 0 || len(pixels) == 0 || len(pixels) > maxPixels || len(pixels)%width != 0 {
		return "", fmt.Errorf("%w picture", keystead.ErrInvalid)
	}
	bitmap, err := gozxing.NewBinaryBitmapFromImage(&image.Gray{Pix: pixels, Stride: width, Rect: image.Rect(0, 0, width, len(pixels)/width)})
	if err != nil {
		return "", err
	}
	found, err := qrcode.NewQRCodeReader().Decode(bitmap, map[gozxing.DecodeHintType]any{gozxing.DecodeHintType_TRY_HARDER: true})
	if err != nil {
		return "", nil // Most pictures show none.
	}
	if _, err := pairing.ParseCode(found.GetText()); err != nil {
		return "", nil // Another code is in view.
	}
	return found.GetText(), nil
}
