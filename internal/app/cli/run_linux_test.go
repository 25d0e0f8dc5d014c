package cli_test

import (
	"testing"

	"keystead.example/keystead/internal/testrun"
)

func TestRunReadsItsRecordsAtOneMoment(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	startTerminal(t, t.TempDir(), withVault+`set -e
		echo 0 | keystead set db
		echo 0 | keystead set other
		keystead daemon --unlock 2>/dev/null & daemon=$!
		for i in $(seq 300); do keystead unlock 2>/dev/null && break; sleep 0.1; done
		(n=0; until [ -e enough ]; do n=$((n+1)); echo $n | keystead set db 2>/dev/null; done) & rotation=$!
		trap 'touch enough; wait $rotation; kill $daemon; wait' EXIT
		many=$(for i in $(seq 300); do echo "--env V$i=db"; done)
		for i in $(seq 15); do
			for more in "" "--env O=other"; do
				keystead run $many $more -- sh -c '[ "$V1" = "$V300" ] && [ -n "$V1" ]'
			done
		done`).exits(0)
}
