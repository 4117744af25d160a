# 288. Replicas that have all lost their disks found a rival log

**Status:** fixed while any node that follows the log runs, and open otherwise

**Found by:** a review.

**How it showed.** To lose every disk looks like a founding, which goes ahead after 10 s unless someone shows a block of the first volume. Signers keep two volumes. So from the third on, the replicas began a rival log although all signers ran.
Nothing of it was confirmed, and the replicas had to be emptied again.

**Fix.** Once a client has asked for a volume that a replica does not know, that replica founds no log without a threshold of the founding signers. Anyone who reaches the client port can cause that, but the first key needs those signers anyway.

**Left.** If no signer or gateway reaches the replicas in those 10 s, nothing tells them of the past. So start the signers first. Making every founding wait for its signers would close this, but operators who follow the released
steps start the log first, and use it to see who is missing.

**Tests.** `a_member_that_asks_for_a_later_volume_shows_that_this_is_no_founding`, `a_stranger_who_asks_for_another_volume_stops_no_founding_that_the_members_attend`, and `known_bug_288_…`.
