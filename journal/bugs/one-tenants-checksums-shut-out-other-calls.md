# One tenant's checksums shut out every other call

**Found by** a tester, which is a model.

**How it showed.** With 4,500 checksums of one guest waiting, 85 to 95% of other tokens' calls got `overloaded`, revocations and a tenant's resumes among them.

**Cause.** Behind the API's lanes, which keep places for each kind of call and each token, the controller had a second limit of 4,096 for all.

**Fix.** That limit is deleted. Every call of a client has come through a lane.

**Test.** `thousands_of_waiting_checksums_keep_no_other_call_out`.

**Cost.** A controller holds as many waiting calls as the manual says, which is twice as many as before.
