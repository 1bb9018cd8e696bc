# Ordinary domains did not import

**Found** by the tester of users' reports, a model. OVMF as a ROM got the BIOS, a disabled flag that QEMU has dropped failed
the start, and an empty optional drive was refused.

**Cause.** The import knew only one spelling of each.

**Fix.** A loader that is named as OVMF means UEFI, such a flag is left out and listed, and such a drive counts as empty.

**Test.** `ordinary_domains_get_what_they_need_to_boot` in `cli/stillpoint/src/client/guest/import/tests.rs`.

**Cost.** None known. It only accepts more domains.
