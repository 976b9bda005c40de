# A library's output hung the Jupyter kernel

**Found by** a model tester. **Test:** `connectors/library_output_hangs_jupyter_kernel`.

A helper's line landed inside a reply of over 64 KB on the shared pipe, and the reader's thread died. A separate pipe for replies would lose their order with the output. So a long reply is now split into marked lines below PIPE_BUF, each of which is one atomic write.

The case still timed out in 5 of about 30 runs at a load average of 70 to 150. I first blamed the new parts, between which each line became a message of its own; joining those did not cure it.
A time per cell then showed a backlog that fed itself: the kernel sent one message per read, 2,000 a second, and the client fell ever further behind. The kernel now waits 20 ms after a small
piece of output.
