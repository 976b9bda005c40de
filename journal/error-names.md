# Naming the procedure that the user called

Problem: `(vector-map car 1)` reported `vector-length`, which the program never mentions.

- Checking arguments in each procedure of lib/ was rejected: it costs time on the hot path and covers only the cases that someone lists.
- Taking the outermost library frame fails twice: `vector-map` is inlined, and a tail call within lib/ removes the frame.
- Chosen: the compiler already keeps the program's frame during a library call, so it records which ranges of instructions call or
  inline which procedure. Raising finds the innermost frame of the program and replaces the message's prefix. No instruction changes.

Limits: the stored format is fixed and omits the ranges, so stored code keeps the inner name. A procedure of lib/ that is itself the callback of
one that is not inlined, as in `(call-with-input-file path read-json)`, is reported under the outer name. So is one that a callback
tail-calls through a variable or `apply`.
