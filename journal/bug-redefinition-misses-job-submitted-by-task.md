# A job that a task submits runs an outdated procedure (open)

- **Found by:** A model tester. Version 0.2.0 has it too.
- **Symptom:** The REPL stores a procedure in a remote box and redefines `rate`. A job that its task submits calls the procedure, and computes with the old `rate`.
- **Cause:** A task has no redefinition state, so `await_sent_cells` checks nothing, and `encode_task_procedure` omits the task's inherited checks from a job.
- **Failed attempt:** `encode_task_procedure` added the inherited checks to a job too, and the case passed. But a job outlives the definitions from which they were computed.
  The REPL defined `rate` as 5 and then 6, had a task submit a waiting job, defined `rate` as 5 again, and stored a new procedure. The job's read of that current
  procedure raised; without the attempt it returns the right result. The checks would also become part of the stored job. It was undone.
- **Test:** The expected failure `redefinition_misses_job_submitted_by_task`.
