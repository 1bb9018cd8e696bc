# An upload that had ended called other data stored

**Found by** the model that wrote the walk over every mutating route, by reading the code.

**How it showed.** Upload an image, and within two minutes send other data under the same upload's name. The answer was `stored: true`, and the file kept the first data.

**Cause.** Every piece that came after the end was taken for a repeat.

**Fix.** Such a piece is compared with the file, and refused if it differs.

**Cost.** One read for each late repeat, which is now refused if a VM has written there since.

**Test.** `no_repeat_acts_on::real_vms`.
