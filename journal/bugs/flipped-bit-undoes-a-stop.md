# A flipped bit in one file undoes a stop

**Found by** a tester, which is a model.

**How it showed.** After a site's power cut, one host's `stops.json` had a bit flipped in the key `holds`. A paused guest came back running, although four hosts had sound records.

**Cause.** Lines had no checksum, unknown keys are ignored, and a recovery took one of the copies of the newest version without comparing them.

**Fix.** [Each line has a checksum](../damaged-records.md), and a damaged file vouches for nothing and raises `records_damaged`. Copies of one version that differ, as those of 0.6.0 can, give the stops of the fuller one and the hold of doubt.

**Test.** `a_flipped_bit_in_one_hosts_stops_undoes_none`, and `no_flipped_bit_passes_for_a_sound_or_a_torn_file`.

**Cost.** 25 bytes and one hash a line. A host that finds damage takes no guest for 30 s.
