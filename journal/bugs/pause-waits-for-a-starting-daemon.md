# A pause waited for a starting daemon

A tester, a model, saw a pause take 2.3 s, and 3.3 s with a QEMU that was slow to start. The daemon had opened its port, and then probed QEMU before it served.

It now probes first, so the connection is refused at once. Only that tester's script shows it.
