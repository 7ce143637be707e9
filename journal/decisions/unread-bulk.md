# Bulk that the destination has not read

**Problem.** Promise 3 bounds the bulk that a fault finds on the link. But a lane reads scattered blocks and patches more slowly than the link brings them,
so a queue also built up in its socket, where nothing counted it. A trace of big-database showed frames that were read 212 ms after they were sent, and faults that waited for them.
Three things allowed that. The window forgot frames that others had overtaken. A fault on a huge page did not overtake bulk. And the timeout was three times the usual lateness, so it grew with the queue.

**Options.** Bound the queue, let faults pass it, or both.

**Choice.** Both, since a lane can stop with any queue.
- A bulk lane has at most four batches beyond its share of what the path holds.
- A fault or a loan is sent up to 16 blocks of a chunk again at once, if bulk has them.
- It is sent all that it needs of a frame once that is late by a timeout which ignores how late the destination usually reads.

The simulator has a new family, `readers`, in which some lanes take long over each frame. It passes 4,000 seeds, and finds the old timeout when that is planted.

## What went wrong on the way
| found by | what | cure |
| --- | --- | --- |
| `readers` 2357 | Lanes that were read late each kept within their bound, but together filled the window, while those that kept up stood idle | A late lane gets nothing while another is on time and has room |
| `readers` 158 | The link's control probed past the nominal rate, and the reports that would have shown the queue lay unread | It probes only while reports come promptly, and otherwise goes by the rate that the link has proved. With that, the `packets` family has its old bound again, and passes 1,500 seeds |
| full-size | In a storm each late frame was searched again and again, piece by piece, against hundreds of waiting pages, under the source's lock. Faults waited 200 ms for that lock, and lanes timed out | A bit for each chunk says whether a waiting page lies in it. We also tried searching a late frame only once, but a review found a loan that would then miss its rescue |

## Not done
A piece can still wait in five places at the source. Bulk still queues only 70 µs while no VM can fault, so each late thread idles the link in precopy.
