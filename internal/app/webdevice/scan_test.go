package webdevice

import (
	"bytes"
	"image"
	"image/draw"
	"testing"

	qrcode "github.com/skip2/go-qrcode"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/pairing"
)

func pictureOf(tb testing.TB, text string) *image.Gray {
	qr, err := qrcode.New(text, qrcode.Low)
	if err != nil {
		tb.Fatal(err)
	}
	drawn := qr.Image(-2)
	grey := image.NewGray(drawn.Bounds())
	draw.Draw(grey, grey.Rect, drawn, image.Point{}, draw.Src)
	return grey
}

var invitation = pairing.NewCode(crypt.Secret{1}, format.Hash{2}, format.DeviceID{3}).Text()

func TestAScanGivesOnlyAnInvitation(t *testing.T) {
	for text, want := range map[string]string{invitation: invitation, "https://shop.example": ""} {
		picture := pictureOf(t, text)
		if got, err := scan(picture.Stride, bytes.NewReader(picture.Pix)); got != want || err != nil {
			t.Errorf("%q was read as %q (%v)", text, got, err)
		}
	}
}

func FuzzScan(f *testing.F) {
	picture := pictureOf(f, invitation)
	f.Add(picture.Stride, picture.Pix)
	f.Add(0, []byte{1})
	f.Add(1, []byte{1})
	f.Fuzz(func(t *testing.T, width int, pixels []byte) {
		if code, _ := scan(width, bytes.NewReader(pixels)); code != "" {
			if _, err := pairing.ParseCode(code); err != nil {
				t.Fatal(err)
			}
		}
	})
}
