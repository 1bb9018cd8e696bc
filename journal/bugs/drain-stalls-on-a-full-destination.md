# A drain hung when its destination lost room

**Found by** the tester who followed the first testers' leads, on 0.3.0.

**How it showed.** A destination kept the stopped copy of a move whose source had died, and its vCPU limit was lowered. The drain
was `running` for ever, though another host was empty.

**Cause.** A step without room was kept as long as its destination had any unsettled attempt, even an arriving one.

**Fix.** The step is kept only if the guests and copies that are leaving, by moves that are not stuck, would make enough room.

**Test.** `a_destination_that_loses_room_gives_up_its_steps_although_a_move_to_it_is_open`.

**Cost.** None.
