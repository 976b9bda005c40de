# A library's output hung the Jupyter kernel

**Found by** a model tester. **Test:** `connectors/library_output_hangs_jupyter_kernel`.

A helper's line landed inside a reply of over 64 KB on the shared pipe, and the reader's thread died. A separate pipe for replies would lose their order with the output. So a long reply is now split into marked lines below PIPE_BUF, each of which is one atomic write.
