# A power cut left a moved base unlisted for good

**Found by** a tester, a model.

**How it showed.** A move brought a base to a folder on XFS, and that host lost power 2 s later. The base was never listed or removed.

**Cause.** The card that says who brought it was not synced.

**Fix.** The card, its folders and the base are synced before the move goes on.

**Test.** None in the project, since it takes a mounted XFS that loses power. The tester's script shows it.

**Cost.** Four syncs for each base that a move brings.
