# Under overload, a pause took over 2 s

**Found** by the tester of limits, a model. Beside busy loops, pauses took up to 3.8 s, while a sleeping thread woke on time.

| Cause | Fix |
| --- | --- |
| A server counted a pause's 1.2 s from when it got to the request. | They count from when the kernel took in the connection's last bytes. |
| Each later step waited in the same queue, and only a crowd of pauses made the server refuse. | After a wait of 250 ms beside 512 tasks of any kind, it refuses at once. |
| A starved client refused only above 128 commands, and each client in a process counted alone. | A runtime's clients count together, and refuse for as long as timers are late. |
| It caught up while it refused, and then let in thousands, which all ran out of time together. | For 5 s after a lag it keeps to 512. |

Resumes keep their whole time however late they are read, or no hold would end in an overload.

**Figures.** Single runs of `hot-guest` with 24 guests of 4 MiB, on two cores beside 12 busy loops. The later builds' daemons and scenario were not optimised.

| Build | Pauses | Granted | Over 2 s | Longest |
| --- | --- | --- | --- | --- |
| Before | 249,744 | 690 | 1,144 | 2.29 s |
| Without the shared count and the 512 | 248,320 | 950 | 1,575 | 2.43 s |
| With them | 173,052 | 3,603 | 39 | 2.32 s |

**Open.** In that last run the scenario's own tasks waited for seconds before they could even call. No library can return to a task that its caller's
runtime does not get to. Nor does a server answer in time if one round over its connections takes 2 s.

**Tests.** `a_pauses_time_counts_from_its_arrival_and_a_resumes_does_not`, `a_server_that_is_behind_with_many_connections_refuses_a_pause_at_once` and
`refusals_outlast_the_crowd_while_timers_are_late`. `a_pause_returns_in_time_although_its_callers_other_tasks_keep_the_threads` is expected to fail.
An earlier test froze the controller for 1.7 s, and passed, since a healthy guest then answered at once.

**Cost.** A system call for each request. A pause that a frozen server reads after 1.2 s is refused, where it was served.
