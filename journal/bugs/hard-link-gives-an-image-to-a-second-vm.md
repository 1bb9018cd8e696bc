# A hard link gave an image to a second VM

**Found by** an earlier tester, a model.

**How it showed.** Just after a host died, a new VM could name one of its images by a hard link in another folder. The lock had gone, and the ledger did not yet doubt the host.

**Cause.** An image's identity comes from its folder and name, so a link had another.

**Fix.** A VM also writes the identity into the image's attribute `user.stillpoint.id`. For a file with several links the host reports that too, and the ledger finds its owner.
Comparing such a file with those of every VM would have cost work in proportion to the fleet.

**Still open.** Storage without attributes, such as NFS before 4.2. And a base under a renamed volume: a label would change the stamp by which snapshots know a read-only file, and its folder may take no mark.

**Tests.** `a_hard_link_gives_away_no_image_just_after_its_host_has_died`. `a_lost_clones_base_is_not_given_away_under_a_new_name_of_its_volume` is marked as failing.

**Cost.** One attribute on each shared, writable image.
