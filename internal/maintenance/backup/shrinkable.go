package backup

import "github.com/coppicefs/coppice/internal/base/shrink"

func init() {
	shrink.Allow("backup.notesAtOnce", &notesAtOnce, 3, 20)
	shrink.Allow("backup.maxUnsaved", &maxUnsaved, 20)
	shrink.Allow("backup.roundNodes", &roundNodes, 3, 16)
	shrink.Allow("backup.searchPage", &searchPage, 7, 30)
}
