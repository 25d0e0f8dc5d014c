package keystead_test

import (
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/proto/format"
)

func FuzzVerifyProof(f *testing.F) {
	f.Add(format.ProofText((&format.Proof{Fault: &format.Fault{Receipts: make([]format.Receipt, 2)}}).Marshal()))
	f.Fuzz(func(t *testing.T, text []byte) {
		if verdict, err := keystead.VerifyProof(text); err == nil {
			t.Fatalf("unsigned text proves: %s", verdict)
		}
	})
}
