# An ordered cut outlasted a change of the fence file

**Found by** the tester of records, a model.

**How it showed.** The file changed while the agent of a `host fence` was logging in. The power was cut, though the manual says that a change calls off a cut that has not been sent.

**Cause.** One guard turned off both reasons to end a running agent. Only the machine's signs of life should yield to an order.

**Fix.** A change of the file ends every agent that cuts. The order gets `unreachable`, since the agent may have sent "off" already.

**Test.** `a_change_of_the_file_calls_off_an_ordered_cut`.

**Cost.** The same controller cuts that host again only after `lapse`.
