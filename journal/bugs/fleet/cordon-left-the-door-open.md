# A cordoned host took anybody's VMs while one move could not reach it

**Fixed.** An independent test found it. `cordon b` exited with 0, and five seconds later a third host moved a VM there.

The planner kept b open for a move that was on its way and could not connect, and an open door lets in anybody. [An earlier fix](qemus-move-kept-a-door-open.md) had cured one trigger of that.
A cordon now keeps the door open for at most 1.5 s, and the command answers once it is closed. A move that has not got in by then is cancelled or refused.

`OrderedMoves.ACordonClosesItsHostThoughOneCannotConnect` shows it.
