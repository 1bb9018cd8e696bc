# A firewall that rejects was taken for a dead machine

**Found by** the tester of fencing, a model, on 0.5.0.

**How it showed.** A host with a dead daemon answered each knock with ICMP "prohibited", and was cut.

**Cause.** Linux gives that the error number of a missing neighbour, which counted as silence.

**Fix.** A knock reads the ICMP message from the socket's error queue. One from the host's own address is an answer, "host unreachable" from elsewhere is silence, and all else is a doubt.

**Test.** `a_firewalls_rejection_is_an_answer_and_a_missing_neighbour_is_none`, in the transport. A first try in a lab showed nothing, since a lab's network carries only TCP.

**Cost.** A hung host whose knocks end in a doubt is not cut unasked.
