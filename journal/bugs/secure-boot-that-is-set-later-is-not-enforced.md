# Secure Boot that was set later was not enforced

**Who found it.** A tester, a model.

**How it showed.** `guest set --feature secure_boot` succeeded and showed as on, while the guest booted with it disabled. Turning it off left it enforced.

**Cause.** The firmware goes by the keys in its `nvram`, which are enrolled only when that file is made.

**Fix.** The change is refused, also in a restore, unless it names a new `nvram`. Rewriting the old one would have erased the guest's boot entries unasked.

**Test.** `secure_boot_changes_only_with_the_store_that_has_its_keys`.
