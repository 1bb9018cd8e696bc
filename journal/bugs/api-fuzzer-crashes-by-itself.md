# The API fuzzer crashed by itself, now and then

**Found by** the lead, a model, in a run of the checks.

**How it showed.** schemathesis ended with "AST constructor recursion depth mismatch", although every case had passed.

**Cause.** Its two workers parse Python source to describe their strategies, and Python 3.11 keeps one depth counter for all threads.

**Fix.** `engine/http/checks/hooks.py` lets them parse in turn. The workers, the seed and the cases are as before.

**Test.** The `openapi` check itself.
