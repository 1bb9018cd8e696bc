# The curl backup job gave up at a controller's restart

**Found by** the tester of the clients, a model.

**How it showed.** The script in `backup.md` failed if its controller restarted during the snapshot, and left a file whose id it never learnt.

**Cause.** `curl --retry` does not repeat a call whose connection breaks.

**Fix.** The script repeats on curl's exit codes for that, and reads the answer from a file, so that no half answer is joined to the next. `--retry-all-errors`
would also repeat a refused token for 17 minutes. The deletion takes 404 for done, since the next tester, a model, lost its first answer.

**Test.** The API's `backup` check runs the script with a `curl` that loses the first answer to each of its calls.
