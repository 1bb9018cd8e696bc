# A failed backup leaves its files

**Found by** the tester of the operator's tools, a model.

**How it shows.** Put the backups on a tmpfs, and take one. Shrink the tmpfs to what is used plus the space of that backup's image, and run `backup take --full`. It fails
with "no backup was written", and leaves the whole image. With room again, the next backup does not remove it, and `backup list` does not show it.

**Cause.** `Folder::add` in `cli/stillpoint/src/client/backup/folder.rs` names the images before it writes the record, and undoes nothing. `Folder::lock` removes only
drafts.

**Fix.** A failure removes each file that the backup has named.

**Test.** `a_backup_whose_record_cannot_be_written_leaves_no_image` in `cli/stillpoint/src/client/backup/folder.rs`.

**Cost.** None known. It acts only after a failure.
