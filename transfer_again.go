package keystead

import (
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"

	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/vault/records/transfer"
)

// writesToRecord reports an outcome that the owner must have been told of, so that it cannot differ from the review's.
func writesToRecord(o transfer.Outcome) bool {
	return o == transfer.Updated || o == transfer.Conflicted
}

func quotedList(names []string) string { return strings.Join(lists.Map(names, strconv.Quote), ", ") }

// describeMatched says what becomes of the records that an earlier export has brought. It returns, by entry, the digests of
// the attachments that those are given.
func (done *Imported) describeMatched(review transfer.Review, in []transfer.Entry) map[int][][sha256.Size]byte {
	warn := func(format string, args ...any) { done.Warnings = append(done.Warnings, fmt.Sprintf(format, args...)) }
	needed := map[int][][sha256.Size]byte{}
	for _, m := range review.Matched {
		if needed[m.Index] = m.Files; m.Updated != nil {
			done.Updated = append(done.Updated, m.Path)
		}
		if m.Rivals != nil {
			done.Conflicted = append(done.Conflicted, m.Path)
			warn("%q is in the vault already and keeps its own %s; the file's is beside that, as a conflict to resolve", m.Path, quotedList(m.Rivals))
		}
		if m.AfterPurge {
			warn("%q had its history purged, so the file may have brought back a purged value; if so, keep your own and purge the history again", m.Path)
		}
		if m.LeftOut != nil {
			warn("%q keeps its own %s; the file's is left out, since it was purged here and the item has not changed since", m.Path, quotedList(m.LeftOut))
		}
		if m.Unarchived {
			warn("%q stays in the archive, where nothing fills it in, though the file now has it in use", m.Path)
		}
		if m.Moved {
			warn("%q stays where it is, though the file now has it as %q", m.Path, in[m.Index].Path)
		}
		switch outcome := review.Outcomes[m.Index]; {
		case outcome == transfer.Purged:
			warn("%q was purged here, so it is skipped", m.Path)
		case outcome == transfer.Trashed && m.LacksValues:
			warn("%q stays in the trash, though the file has values that it lacks", m.Path)
		case outcome == transfer.Trashed:
			warn("%q stays in the trash", m.Path)
		default:
			continue
		}
		done.Deleted = append(done.Deleted, m.Path)
	}
	if done.Gone = review.Gone; done.Gone != nil {
		warn("these came with an earlier export, and stay, though this one lacks them or has them in its trash or archive: %s", quotedList(done.Gone))
	}
	if review.Unsure != nil {
		warn("the file has no IDs, so any of these that you had purged comes back: %s", quotedList(review.Unsure))
	}
	return needed
}
